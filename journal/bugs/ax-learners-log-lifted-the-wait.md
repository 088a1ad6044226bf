# AX. If disks were lost while a shard moved, it went on from an old or empty log, and overwrote its one whole copy

Status: mended

**How it showed.** A new node had caught up as a learner, and was not yet a voter. Two voters then lost their disks while the third was behind, or all three did. `status` said that all was well, and the table had 1,000 of its 1,100 rows, or none.

**Found by.** A tester of the fixes to `recover`, who had not written the code.

**Cause.** A restarted replica waits unless some log shows that the group's history, and its noted commit, are still there. The learner's log did. But only voters' logs set the floor, and only they can lead.

**Fix.** Only those count (`replica/src/group/restart.rs`), so the shard waits. `recover` then goes on from the learner's copy, if that is whole.

**Test.** `moves::voters_that_have_lost_commits_do_not_go_on_because_a_learner_has_them` in `replica`, with the planted bug `trust-a-learners-log`.

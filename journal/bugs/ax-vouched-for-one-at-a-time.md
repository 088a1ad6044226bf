# AX. Two disks that were known to lack a commit elected a leader, if each was vouched for alone

Status: mended

**How it showed.** An old disk was vouched for while no other copy answered, and later so was one that was behind. They went on without a commit that the oracles had told both of.

**Cause.** One disk alone may just be behind, so the word must be taken (promise 68). But the replica then took its own log as good enough, and heeded the note no more.

**Fix.** It takes the noted entry as its floor (`replica/src/group/restart.rs`). So it does not stand, and votes only for a log that has the entry, as any rightful leader's does.
If the second copy lacks it too, `status` says so and names `recover`.

**Test.** `last_copy::two_disks_that_lack_a_commit_elect_no_leader_though_each_is_vouched_for_alone` in `node`, with the planted bug `vouch-the-note-away`.
`the_oracles_forget_commits_that_were_undone_by_putting_every_disk_back` used this bug to make a shard go on, and now hides the oracles' notes for a while instead.

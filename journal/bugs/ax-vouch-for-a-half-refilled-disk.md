# AX. A restart made a half-refilled disk fit to be vouched for

Status: mended

**How it showed.** A follower's disk was wiped, and it had been taught a little of the log again when the power failed. The leader stayed off, and the third copy was behind.
`vouch` took the operator's word, which was true, and the two elected a leader that lacked acknowledged commits.

**Cause.** A replica that began empty cannot be vouched for until it has caught up. But only that boot knew that it had begun empty.

**Fix.** Such a replica saves its floor with its log, before it is sent any entry or snapshot. In later boots a word counts only if its own log, or that of a voter which answers, has
got so far (`replica/src/group/restart.rs`). Otherwise two copies are gone, and `status` names `recover`, which says that commits may be lost.

**Test.** `restarts::a_restart_does_not_make_a_half_refilled_disk_fit_to_be_vouched_for` and `a_half_refilled_disk_can_be_vouched_for_beside_a_voter_that_has_the_rest`, in `replica`.
The planted bug is `vouch-for-a-half-refilled-disk`.

**Cost.** A group's record in the log has one more position.

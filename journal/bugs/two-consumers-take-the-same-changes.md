# Two transactions took the same changes from a slot, and both committed

Status: mended

**Found by** a tester of change feeds. The fix of [I3](i3-slot-moves-under-an-error.md) caused it, so no release had it.

**How it showed.** A worker called `pg_logical_slot_get_changes` in a block, and its coordinator paused for 4 s. Another took the same payment. Both committed, and the sink had it twice.
A lone worker got its changes again too, if the oracles stalled around its `COMMIT`.

**Cause.** The slot moved in a second transaction, after the commit, and a failure of that was ignored. Only a lease of 4 s kept rivals out.

**Fix.** [The move is a condition of the commit](../slots-move-with-commits.md), and fails with `40001` unless the slot still bears the lease's token.

**Tests.** `a_consumer_whose_coordinator_pauses_does_not_commit_what_another_has_taken` in `tests/known-bugs/cases/slots.py`.
`a_slot_moves_if_and_only_if_its_consumer_commits` in `testing/sim/tests/waits/slots.rs` stalls the oracles at 17 points of a commit.

# A slot's warning of discarded commits was removed by accident

Status: mended

**Found by** a tester of clients (clients-6) and a tester of operators' tools (operators-4).

**How it showed.** After `recover`, a transaction advanced a slot and failed. The slot had not moved, but read on with no error. A consumer's routine advance after a peek removed the warning too, before anybody had seen it.

**Cause.** Every call of `pg_replication_slot_advance` counted as an acknowledgement, and was noted in the lease, which is saved whatever becomes of the transaction.

**Fix.** Only an advance to exactly the slot's position acknowledges a loss, and only the commit's own write of the slot stores that. Any other advance, and any read in the same transaction, gets the warning. A `ROLLBACK` acknowledges nothing.

Two other designs were weighed, and not built. To record that the warning has been shown needs a new stored field, and a consumer that retries would pass it. An LSN that is otherwise refused, such as `0/0`, could be in no routine at all, but would be a new convention. With the chosen design, a consumer that advances to its own saved LSN acknowledges a loss if that LSN is the slot's position. That is right unless it has applied later changes and not yet saved their LSN.

**Cost.** A procedure that acknowledged a loss by advancing to a later LSN must first advance to `confirmed_flush_lsn`.

**Test.** `feeds::only_a_committed_advance_that_moves_nothing_acknowledges_a_loss` in `node`, with the planted bugs `acknowledge-a-loss-before-the-commit` and `acknowledge-a-loss-by-any-advance`; `tests/known-bugs/cases/feed_recoveries.py`.

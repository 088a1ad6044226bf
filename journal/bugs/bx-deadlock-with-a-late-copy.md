# BX. A transaction was failed for a deadlock with one that had ended

Status: mended

**How it showed.** Seed 79000504, under the fault `repeat-requests`: `40P01` for a transaction that locked its rows in the same order as all others.

**Cause.** Late copies of a finished transaction's first writes reached two shards. One took a lock, and the other waited for one, so together they closed
a cycle. The living transaction was the younger.

**Fix.** A leader remembers some 16,000 transactions that have lately ended, and lets no copy of theirs wait. That left a copy which is later still, or
reaches a leader that never heard of the end. So the wait of a transaction's first write at a shard is not reported to the detectors until its coordinator has said that it lives,
which that does as soon as it hears of the wait.

**Test.** `lock_order::late_copies_of_a_finished_transactions_writes_deadlock_with_nobody`, and its neighbour.

**Cost.** 128 KiB for each shard that a node leads, and one more request for a first write that waits over 20 ms.

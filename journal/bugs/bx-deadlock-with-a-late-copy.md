# BX. A transaction was failed for a deadlock with one that had ended

Status: mended

**How it showed.** Seed 79000504, under the fault `repeat-requests`: `40P01` for a transaction that locked its rows in the same order as all others.

**Cause.** Late copies of a finished transaction's first writes reached two shards. One took a lock, and the other waited for one, so together they closed
a cycle. The living transaction was the younger.

**Fix.** A leader remembers some 16,000 transactions that have lately ended, and lets no copy of theirs wait. A copy that is later than that, or that
reaches a leader which never heard of the end, can still cause a needless `40P01`. It commits nothing in any case.

**Test.** `lock_order::late_copies_of_a_finished_transactions_writes_deadlock_with_nobody`.

**Cost.** 128 KiB for each shard that a node leads.

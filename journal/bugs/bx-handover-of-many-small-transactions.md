# BX. A rolling restart failed thousands of small transactions

Status: mended

**How it showed.** 6,000 open transactions had each inserted a row of 64,000 bytes at one shard. After a rolling restart every one failed with `40001`.

**Cause.** A crowded node [makes transactions spill](bx-handover-of-a-full-node.md), but spared all those of up to 64 KiB, however many there were. So a leader still
had 380 MB to hand over, and the others elected a successor without it.

**Fix.** A node keeps a total of what its small transactions hold. While that alone is more than 64 MiB, a write or a `ROLLBACK TO` ends by spilling its transaction's rows, and
[its journal](bx-journal-forgotten-at-a-handover.md), if they take more than 4 KiB. That takes a thousand transactions, so a few large writers make no small one spill.

**Test.** `spills::very_many_small_transactions_leave_little_for_a_handover_to_log`. On real processes the 6,000 now commit, and so do 5,000 that each have 60 KB in a journal.

**Cost.** In such a crowd a write of more than 4 KiB is logged before it is answered or soon after, and each read at the shard passes over a list of the transactions that have spilled.

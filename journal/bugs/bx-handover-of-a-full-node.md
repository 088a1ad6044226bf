# BX. A node that was stopped gently while it held 400 MB of locks failed all of its transactions

Status: mended

**How it showed.** 420 open transactions had each written 900 KB at one shard. After a rolling restart every one failed with `40001`.
So did 13 that had each overwritten 28 MB of their own rows under a savepoint. At best such a handover took 4.4 s of SIGTERM's 5.

**Cause.** Since [B18](b18-large-handover.md) a leader hands on all that it holds, which only its node's memory bounded. It encodes and
copies that in one turn, and is silent for so long that the others may elect a leader without it.

**Fix.** Less is left in memory. While a node's changed rows take more than 64 MiB, every transaction with more than 64 KiB of them
spills. At first a very full node forgot its longest journals as it handed over. Now [those spill too](bx-journal-forgotten-at-a-handover.md), and so do
[small transactions, if there are thousands](bx-handover-of-many-small-transactions.md).

**Test.** `spills::many_middling_transactions_leave_little_for_a_handover_to_log`. On real processes both loads now commit, and
each node stops in under a second.

**Cost.** Middling transactions spill sooner on a node that has many.

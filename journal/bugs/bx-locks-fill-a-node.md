# BX. A transaction that locks tens of millions of rows on one node fails with 53200

Status: open

**How it showed.** With 256 MiB of memory, one statement that inserted children of 5 million different parents failed. With 1 GiB
the bound is about 25 million rows on one data node. The promise is that a transaction may write any number of rows.

**Cause.** [B23's fix](b23-range-locks.md) keeps a hash of every locked row in memory, and each child locks its parent.

**What was tried.** Before that fix such a transaction went on, and barred whole ranges of keys, so that others waited, deadlocked or
got `55P03` over rows that it never named. Failing the one transaction is the lesser harm. The whole fix is to spill the hashes to
the store, as rows are spilled. That has not been tried.

**Test.** `./dev known-bugs a_transaction_may_write`.

**For users.** Load such a table in several transactions, or add its foreign key afterwards, or raise `--memory`.

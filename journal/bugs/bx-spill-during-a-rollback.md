# BX. A statement that failed under a savepoint could stop a data node

Status: mended

**How it showed.** A transaction had written 100 KB at a shard, and others then brought the node's changed rows past 64 MiB. Its next
statement met a duplicate key under a savepoint, and the shard's leader ended with "a writer has a write".

**Cause.** A change that fails, or is cut short, keeps the row that it has claimed until the rollback comes to it. A rollback first spills
if it must, and a spill takes every claimed row to have been written. Whether it must depends on the whole node, so that can change between two
statements. It needed a full node before [middling transactions were made to spill](bx-handover-of-a-full-node.md).

**Fix.** A rollback begins by giving back the rows that were claimed and not written (`shard/src/verbs/rewind.rs`).

**Test.** `spills::a_rollback_that_must_spill_first_minds_the_row_at_which_its_statement_failed`.

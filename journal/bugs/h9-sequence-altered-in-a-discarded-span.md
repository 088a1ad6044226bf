# H9. After `recover`, a sequence gave its numbers again

Status: mended, from cluster version 7

**Who found it.** A tester of the core, on real processes.

**How it showed.** A column was made `bigint` in the discarded span, and 4, 5 and 6 were given twice. A table that was emptied, and its sequence set back, got its rows back and then their numbers again.

**Cause.** A rollback spares counters, but takes definitions back. An altered sequence has a new counter, so the old one came back as the `ALTER` had left it. And the position that a `setval` replaced was kept nowhere.

**Fix.** [A jump leaves history](../sequences-keep-their-jumps.md). A rollback notes how far each counter has been since the cut, and the one that is next used passes its own extent and its successors' (`shard/src/resolved/extents.rs`).

**Test.** `discarded_draws`, with two planted bugs. On real processes, `a_sequence_that_was_altered_in…` and `a_sequence_that_was_set_back_in…`.

**Cost.** Altering or restarting a sequence stores its new counter at once, in one or two more round trips. Each rollback leaves one small row for each counter that has ever jumped.

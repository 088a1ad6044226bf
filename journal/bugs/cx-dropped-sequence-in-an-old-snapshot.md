# Cx. A transaction whose history had gone was told that a dropped sequence had never been drawn from

Status: mended

**How it showed.** A read-only transaction saw a sequence at 500, and the sequence was dropped. Once the transaction was past `--longest-snapshot`, tables gave `72000`,
but the sequence gave `(1, f)`. `pg_dump` reads sequences last, so such a dump could end well, with the wrong number.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** The request for a counter carries no snapshot, and a counter that has been purged reads as a new one.

**Fix.** The counter's shard is then read at the snapshot, which it refuses if the counter may have been purged.

**Test.** `history::a_snapshot_that_is_too_old_is_not_told_that_a_dropped_sequence_was_never_drawn_from` in `crates/sim/tests/rules`.

**Cost.** Reading a sequence as a table, or through `pg_sequences`, takes one more round trip. `nextval` does not.

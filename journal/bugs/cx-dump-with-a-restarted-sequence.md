# CX. A dump had a table's rows from before `TRUNCATE ... RESTART IDENTITY`, and its sequence from after

Status: mended

**How it showed.** `pg_dump` ran beside writers and truncations, and each dump was restored. One had a serial column whose
sequence stood below its rows, so that the restored database would repeat their numbers. The truncation had committed between the
dump's snapshot and its `LOCK`. With `--snapshot`, any truncation since that snapshot would do.

**Cause.** A sequence is outside any snapshot, so `SELECT last_value` reads the newest counter. But a snapshot here still shows
the rows that a truncation has removed, where PostgreSQL's shows none.

**Fix.** A read-only transaction also reads the counter of its snapshot, if the table that owns the sequence has been given new storage since,
and is shown whichever is further on. The old counter stands past all the rows that it sees. But taken alone, it made the sequence seem to go back
after `ALTER SEQUENCE`, more draws, and a plain `TRUNCATE`. Any other transaction reads the newest, from which it would draw.

**Test.** `dumps::rows_from_before_a_truncation_come_with_the_sequence_that_numbered_them`,
`dumps::a_sequence_does_not_go_back_for_a_reader_of_rows_that_have_gone` and
`dumps::a_falling_sequence_is_also_shown_past_the_rows_that_it_numbered` in `crates/sim/tests/waits`.

# CX. A dump had a table's rows from before `TRUNCATE ... RESTART IDENTITY`, and its sequence from after

Status: mended

**How it showed.** `pg_dump` ran beside writers and truncations, and each dump was restored. One had a serial column whose
sequence stood below its rows, so that the restored database would repeat their numbers. The truncation had committed between the
dump's snapshot and its `LOCK`. With `--snapshot`, any truncation since that snapshot would do.

**Cause.** A sequence is outside any snapshot, so `SELECT last_value` reads the newest counter. But a snapshot here still shows
the rows that a truncation has removed, where PostgreSQL's shows none.

**Fix.** A read-only transaction reads the counter of its snapshot, if the table that owns the sequence has been given new storage since.
That counter stands past all the rows that it sees. Any other transaction reads the newest, from which it would draw.

**Test.** `dumps::rows_from_before_a_truncation_come_with_the_sequence_that_numbered_them` in `crates/sim/tests/waits`.

# Cx. A dump had a truncated table's old rows, and the restarted counter of a sequence that the application drew from

Status: mended

**How it showed.** Rows were inserted with `VALUES (nextval('s'))`. After a snapshot, the table was truncated or dropped, and `s` was restarted.
`pg_dump --snapshot` gave the old rows and the new counter, so the restored database repeated their numbers.

**Found by.** A tester of the fixes to SQL, who had not written the code.

**Cause.** [The earlier fix](cx-dump-with-an-unowned-sequence.md) asked only the tables whose definitions name the sequence.

**Fix.** A transaction that only reads is shown the further of the two counters if any table of its snapshot has been truncated, rewritten or dropped.

**Test.** `dumps::a_sequence_that_the_application_draws_from_is_also_shown_past_the_rows_that_it_numbered` in `crates/sim/tests/waits`.

**Cost.** Such a transaction may be shown a restarted sequence where it stood before, though the table that has gone had nothing to do with it.

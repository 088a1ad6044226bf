# Dx. An added column's default could be too big for any row, and the table was then not restored

Status: mended

**How it showed.** After `ADD COLUMN d numeric[] DEFAULT array_fill(1e-16383, ARRAY[4000])`, `pg_dump` succeeded. At the restore `COPY` got `54000`, and the table came back empty.

**Found by.** A tester of dumps, who had not written the code.

**Cause.** A constant default is kept once, beside the table, and only rows that were written were measured against [the bounds on a row](dx-long-array-stopped-every-dump.md).

**Fix.** `ADD COLUMN` measures, as one row, all the values that the table keeps so (`sql/src/execute/define/work.rs`). It still reads no row, so a default that breaks a bound only together with a row's own values is [still open](dx-dumps-that-do-not-restore.md).

**Test.** `tools::a_column_that_no_dump_could_restore_is_refused` in `crates/ledgerline/tests/cluster`.

**Cost.** Such a statement gets `54000`, even if the table is empty. A column that was added so before must be dropped, or given shorter values.

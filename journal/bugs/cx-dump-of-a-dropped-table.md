# CX. `pg_dump --snapshot` failed if a table had been dropped or renamed since

Status: mended

**How it showed.** `LOCK TABLE ... IN ACCESS SHARE MODE` got `42P01` for a table that the imported snapshot lists and can read.
So a table that was dropped by mistake could not be dumped from history.

**Cause.** `LOCK` looks its names up in the latest catalog.

**Fix.** In a read-only transaction with an imported snapshot, that mode of `LOCK` passes over a name that no longer means the snapshot's table.
That includes one that another relation has taken since, whose lock could be refused with `42501` or `42809`.
Reading needs no lock, and checks its own privileges. The other tables are locked as before.

**Test.** `dumps::a_table_that_has_gone_since_an_imported_snapshot_can_be_dumped`,
`dumps::an_importer_needs_no_right_to_the_table_that_has_taken_a_name` and
`dumps::an_importer_still_locks_the_tables_that_remain` in `crates/sim/tests/waits`.

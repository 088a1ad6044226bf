# Dx. A dump with a `bytea` of over 8 MiB could not be restored

Status: mended

**How it showed.** A table had 101 rows, one with a `bytea` of 9 MB. `pg_dump` succeeded, but the restore got `a row of COPY may have at most 16777216 bytes`,
and the table came back empty. So it was for any row whose text took over 16 MiB.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** `COPY` held a row's text to the limit on a stored row, though hex doubles it, and escapes in an array can do more. Besides, from an archive
that is not compressed `pg_restore` sends each row in one message, and one of over 16 MiB ended the connection.

**Fix.** A row's text may take 256 MiB, which is more than that of [any row that can be stored](dx-long-array-stopped-every-dump.md). It counts twice towards the coordinator's
memory, as it is held twice. It is unescaped with pauses, and its buffers are then given up. A long `CopyData` is passed on in parts while it arrives.

A statement may still have only 16 MiB, so a dump with `--inserts` cannot carry such a row. That is [still open](dx-dumps-that-do-not-restore.md).

**Test.** `tools::a_row_whose_text_is_longer_than_any_row_is_restored` in `crates/ledgerline/tests/cluster`, and
`copy_data_of_any_length_is_passed_on_while_it_arrives` in `crates/postgres`. `a_row_without_end_is_refused` now goes to the new limit.

**Cost.** A `COPY` may take 512 MiB of a coordinator's memory for one row. If there is not room for twice the row's text, it gets `53200`.

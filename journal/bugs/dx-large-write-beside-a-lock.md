# Dx. A very large write with a locking clause on its own table got `53200`

Status: mended

**How it showed.** `UPDATE t SET body = ... FROM (SELECT id FROM t FOR UPDATE) old ...` failed with `53200`, and left no trace, once its changes passed 456 MiB. It used to stream.
A first fix had a large write read its `WITH` queries to their ends, and then stream. That helped only some forms. And past 28 MiB it drew more numbers than PostgreSQL does, and waited for rows beyond a `LIMIT`.

**Cause.** Such a statement held all of its changes back, [so that its locks would not show them](dx-lock-sees-its-own-statement.md).

**Fix.** Nothing is read ahead any more. A statement that holds a sixteenth of its memory sends its changes, and from then on notes the keys of the rows that it overwrites (`sql/src/execute/write/aftermath.rs`).
If it comes to lock one of those, it takes the last committed version in place of the shard's answer (`txn/src/reader.rs`). That is the row from before the statement, since this is done only
if its transaction had not written the table before. It holds for every kind of write, wherever the locking clause is.
A statement that began again at READ COMMITTED used to count its own undone changes as such earlier writes, and so held everything back. It no longer does.

**Test.** `heavy::a_large_write_streams_wherever_its_locking_clause_is`, with the planted bugs `hold-back-to-the-end` and `lock-own-changes`; `heavy::a_large_write_reads_its_with_queries_no_further_than_it_needs`;
`heavy::a_large_write_that_begins_again_still_streams`, with `count-undone-writes`.

**Cost.** The keys count towards the statement's memory, as those of any `UPDATE` with a join do. To lock rows that it has overwritten takes two more round trips.
If another transaction has moved or replaced such a row since the snapshot, the statement begins again.

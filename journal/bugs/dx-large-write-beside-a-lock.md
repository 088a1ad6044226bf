# Dx. A very large write with a locking clause on its own table gets `53200`

Status: open

**How it showed.** `UPDATE t SET body = ... WHERE id IN (SELECT id FROM t FOR UPDATE)` failed with `53200`, and left no trace, once its changes passed 456 MiB. It used to stream.

**Cause.** Such a statement holds its changes back, [so that its locks do not show them](dx-lock-sees-its-own-statement.md).

**Fix, in part.** An `UPDATE` or a `DELETE` that holds a sixteenth of its memory takes the rest of its locks at once, and then streams (`sql/src/execute/write/mod.rs`). That needs each locking clause
to be in `WITH` or in an uncorrelated subquery expression, whose rows are kept anyway, and no `WITH` that writes.

**What is open.** A locking clause in `FROM` or in a correlated subquery, or one beside an `INSERT`, a `MERGE` or a `WITH` that writes. Nothing keeps the rows of the first two, so they cannot be read ahead.
A whole fix would have a lock answer with the version from before its own statement, which the shards cannot tell. That was not tried.

**For users.** Put the locking query in `WITH`, or lock in one statement and write in the next, or write in parts.

**Test.** `heavy::a_large_update_of_rows_that_a_subquery_locks_streams_and_is_not_shown_its_own_changes`, with the planted bug `never-lock-ahead`. What is open: `tests/known-bugs/cases/locking_writes.py`.

**Cost.** Such a large write reads its locking queries, and any other `WITH` query with effects, to their ends, even if it would have stopped short of them.
So past about 28 MiB of changes it may wait for rows beyond a `LIMIT` on that query, or draw numbers that PostgreSQL would not. That is open too, and came with the fix in part.
To pass over the queries that lock nothing would mend the second half, and has not been tried.

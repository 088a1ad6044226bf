# BX. A statement that began again gave its rows under the first run's column names

Status: mended

**How it showed.** `SELECT o.* ... FOR UPDATE` at READ COMMITTED waited for a row. Its holder changed that row's key,
dropped a column of `o` and added another. The client was told of columns `a` and `b`, and given the values of `b` and
`c`. If the number of columns had changed, its driver refused the reply.

**Cause.** The fix of [B24](b24-changed-key.md) plans a statement afresh when it begins again. It held back the rows of
the first run, but had already sent their description.

**Fix.** The description is held back with the rows (`sql/src/session/restart.rs`). A statement that was described
before it ran fails with `0A000`, as any prepared statement does when its result type changes.

**Test.** `moved_rows::a_statement_that_begins_again_describes_the_rows_that_it_gives`.

# A cursor over a write writes as it is opened

Status: open

**Found by** a tester of SQL.

**How it showed.** `OPEN c FOR UPDATE t SET n = 1 RETURNING n` changes the row, though nothing fetches from `c`. PostgreSQL runs the write at the first `FETCH`.

**Cause.** `Nest::run_once` can suspend only a query.

**What was tried.** Nothing was built. Two ways were weighed.

| option | against it |
|---|---|
| Run the statement at the first fetch | It would see rows that were written since `OPEN`. PostgreSQL's does not, nor does today's, so this trades one wrong answer for another. |
| Run it then, at the snapshot of `OPEN` | This is right, but it needs a plan that watches for every change in between, or it overwrites them. At READ COMMITTED it could not be retried. |

**Test.** `a_cursor_over_a_write_writes_nothing_unless_it_is_fetched_from` in `tests/known-bugs/cases/cursors.py`, which is expected to fail.

# A cursor over a write wrote as it was opened

Status: mended

**Found by** a tester of SQL.

**How it showed.** `OPEN c FOR UPDATE t SET n = 1 RETURNING n` changed the row, though nothing fetched from `c`. PostgreSQL runs the write at the first `FETCH`.
So it was with a write in `WITH`, with `EXPLAIN ANALYZE`, and with all but the last statement of `OPEN .. FOR EXECUTE`. A cursor over a `CALL` ran it at once, or not at all.

**Cause.** `Nest::run_once` could suspend only a query.

**Fix.** Such a cursor keeps its statement, its variables and its opener's names (`engine/src/execute/routine/unstarted.rs`). The first fetch, a routine's or the client's, runs that as any other statement,
with its own retries and the fetcher's rights. A retry of the statement that fetched makes the cursor unstarted again. Several statements get `42P11`, as in PostgreSQL.

**A wrong guess** kept this open: that the write must run at the snapshot of `OPEN`. PostgreSQL 15 takes a new one at the fetch, and updates a row that was inserted in between.

**What still differs.** The opener must be allowed the write too. A table that is replaced before the first fetch gives `0A000`.

**Test.** `tests/sql/postgres/writing_cursors.slt`, and the cases `a_cursor_over_a_write_*` in `tests/known-bugs/cases/cursors.py`.

**Cost.** Each such `OPEN` parses and plans its statement afresh. Not timed.

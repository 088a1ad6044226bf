# `pg_cursors` listed a cursor that a routine had closed

Status: mended

**Found by** a tester of SQL. No release had it.

**How it showed.** A function closed its client's cursor, which stayed in `pg_cursors`.

**Cause.** A cursor was listed for as long as it lived, and a routine only marks it closed, so that a retry can open it again.

**Fix.** The listing shares that mark.

**Test.** `a_cursor_that_a_routine_has_closed_is_not_listed` in `tests/known-bugs/cases/cursors.py`.

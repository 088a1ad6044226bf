# A cursor called the overload for text

Status: open

**Found by** a tester of the change that [reads every loop by a cursor](../loops-by-cursors.md) (sql-6). That change caused it.

**How it showed.** Beside `f(refcursor)` and `f(text)`, a cursor that came as a column, a field or a subquery called the second.

**Cause.** Only variables and direct calls were known as cursors, and all else was taken for text.

**Fix.** The wrong call is mended. An argument is a cursor, no cursor, untyped, or of unknown kind. A call whose meaning depends on one of unknown kind gets `42725`. That refusal is still open: to answer, `refcursor` must be a type of its own.

**Cost.** A column of text needs a cast beside such a pair of overloads. Release 0.5.0 refused some of these calls too, and took the argument for a cursor in the others, rightly or not.

**Test.** `tests/known-bugs/cases/limited_reads.py` and `tests/sql/postgres/inlined_arguments.slt`.

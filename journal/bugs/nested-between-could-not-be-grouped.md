# A nested `BETWEEN` could not be grouped by

Status: open

**Found by** a tester of the change that [reads every loop by a cursor](../loops-by-cursors.md) (sql-5). That change caused it.

**How it showed.** The fourth level got `42803` under `GROUP BY`, and evaluated a bound that it did not need.

**Cause.** From that level on, the operands went to a subquery. Two subqueries are never the same expression, and their operands are evaluated first.

**Fix.** Operands are shared only once one of them has been bound to over 256 `BETWEEN`s, which takes ten levels, or six with `SYMMETRIC`. Nesting in a plain `BETWEEN`'s bounds does not count. Beyond that depth the bug is still open.

**Cost.** A deep nest has up to about a thousand copies of its innermost operand.

**Test.** `tests/sql/postgres/nested_betweens.slt` and `tests/known-bugs/cases/limited_reads.py`.

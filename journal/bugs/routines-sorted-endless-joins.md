# A routine sorted a vast join to take its first row

Status: open

**Found by** a tester of the change that [reads every loop by a cursor](../loops-by-cursors.md) (sql-2). That change caused it.

**How it showed.** `LIMIT 1` over a product of three tables got `53200` in a routine, and a join to an endless recursion timed out.

**Cause.** The order that makes [each call choose the same rows](routines-chose-different-rows.md) was given to any query that starts at a table.

**Fix.** That is undone for recursions, and for joins of two tables that no equality narrows. Two things are open. Those queries may again choose different rows at each call. A vast join by equalities is still sorted, since most such joins are small, and changing answers would be the worse bug there.

**Cost.** None in time.

**Test.** `tests/known-bugs/cases/limited_reads.py`.

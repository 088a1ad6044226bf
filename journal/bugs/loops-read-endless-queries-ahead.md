# A loop read an endless query ahead

Status: open

**Found by** a tester of the change that [reads every loop by a cursor](../loops-by-cursors.md) (sql-3). That change caused it.

**How it showed.** A loop with a volatile call, which leaves a cycle in a graph by `EXIT`, timed out. Seven nested loops over wide joins got `53200`.

**Cause.** Each loop read ahead up to a quarter of the statement's memory.

**Fix.** A query with a volatile call does not read a recursion ahead. Each loop within another reads half as much ahead. An endless recursion with no volatile call still times out, as it did in 0.5.0, and that is open.

**Cost.** An inner loop leaves its scan open sooner, if its rows take tens of megabytes.

**Test.** `tests/known-bugs/cases/limited_reads.py`. The nested loops have no test.

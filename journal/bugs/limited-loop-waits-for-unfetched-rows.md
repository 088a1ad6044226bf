# A locking loop with a `LIMIT` waited for rows that it never fetched

Status: mended

**Found by** a tester of the change that [reads every loop by a cursor](../loops-by-cursors.md) (sql-4). That change caused it.

**How it showed.** A loop over `LIMIT 95 FOR UPDATE` that exits at its fifth row waited for the 90th, which another session held.

**Cause.** At the default level a loop took its locks as it opens, since a lost race can be retried only then.

**Fix.** That is undone for a query with a `LIMIT`, which locks at each fetch as it did in 0.5.0. A first guess was that this would cost a `40001` for a race beyond the tenth row. But in eight kinds of race, 0.5.0 and locking at the opening gave the same outcomes: both were retried in a transaction's first statement, and neither after an earlier read.

**Cost.** The loop's scan stays open until its last fetch, as in 0.5.0, and the snapshot cannot move meanwhile.

**Test.** `tests/known-bugs/cases/limited_reads.py`.

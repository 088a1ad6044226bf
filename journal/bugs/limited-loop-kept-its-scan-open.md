# A loop with a `LIMIT` kept its scan open, and its body got `40001`

Status: open

**Found by** a tester of the change that [reads every loop by a cursor](../loops-by-cursors.md) (sql-1). That change caused it.

**How it showed.** At the default level, a loop over `WHERE at > now() - interval '1 day' .. LIMIT 100` failed as it updated a busy row.

**Cause.** A snapshot cannot move while a scan is under way. A stable call waits for the fetch, so the limit above it did too, and nothing closed the scan.

**Fix.** With the call in the select list, the scan is closed after the limit's rows. With it in the condition, nobody knows how many rows are needed, so 4,096 more than the limit are read ahead. That mends short scans only, and longer ones are still open. Reading to the end would make each batch cost as much as its table. Testing the condition early would miss a setting that the body changes.

**Cost.** At the default level such a loop reads up to 4,096 rows that it may not use.

**Test.** `tests/known-bugs/cases/limited_reads.py`.

# BX. At READ COMMITTED, ordinary claims of jobs deadlocked and starved, and a large update got 40001

Status: mended

**How it showed.** Six workers claimed jobs with `UPDATE ... WHERE id = (SELECT id ... ORDER BY id LIMIT 1) AND state = 0`, and about 20 got `40P01` in 12 s. Of sixteen, one waited 11.6 s for a turn, where none had waited over 0.1 s.
Deletes in batches were as slow. And an `UPDATE ... WHERE id IN (SELECT ...)` of 6,000 wide rows got `40001` beside two unrelated commits. No release had any of this.

**Found by.** A tester of [the fix that caused it](bx-not-as-of-one-moment.md), who had not written the code.

**Cause.** That fix made a statement begin again if its choice of rows was stale. Rivals all choose the first job, so a loser could lose each time. It then took its last run's locks ahead, which were on a job that was now another's, and kept them.
The fix also took any statement of up to 50,000 changes for one that can be taken back. But a shard's room for that is counted in bytes.

**Fix.** Only a query chooses again, and not if a `LIMIT`, `min` or `max` has a part in its choice (`plan/src/choosing.rs`). The others do as they did before, and as in PostgreSQL, which is [still open](bx-rows-left-out-of-a-locking-read.md).
A second tester found the same with `DISTINCT ON`, `row_number()` and `NOT EXISTS`. So nor does a query that chooses by the table which it locks, unless it gives a newer row.
A statement that writes is held to one moment in what it reads only if it is sure to be taken back: it is the first of its transaction to lock anything, or makes at most eight changes (`Attempt::is_sure_to_be_taken_back`).
One that has a locking clause still begins again for a gap among that clause's rows, and so [can get `40001`](bx-too-late-to-begin-again.md) if it is very large.

**Test.** `one_moment::a_worker_that_loses_the_job_which_it_picked_gets_none`; `one_moment::a_change_that_is_too_large_to_take_back_does_not_fail_for_two_unrelated_commits`.
`one_moment::a_query_that_chooses_by_its_own_table_chooses_again_if_it_gives_a_newer_row`, for a form that a third tester found wrong again.
`torn_reads::a_subquery_that_only_chooses_the_rows_keeps_to_the_snapshot` is again as it was before that fix.

**Cost.** None is left for those loads. These ran on debug builds, side by side on a busy machine, and none got an error. The last row is what the earlier fix still costs a query that does choose again.

| load | before either fix | longest turn | now | longest turn |
|---|---|---|---|---|
| six workers that claim, count and finish, 12 s | 348 jobs | 0.7 s | 348 | 0.7 s |
| sixteen that hold a claim for 50 ms, 12 s | 183 jobs | 0.2 s | 186 | 0.2 s |
| eight that update the least loaded row, 5 s | 2,569 turns | 0.06 s | 2,537 | 0.07 s |
| four that delete in batches of 20, 5 s | 4,580 rows | 0.09 s | 4,840 | 0.06 s |
| three queries that lock `id IN (SELECT ...)` of twelve hot rows, while that choice changes 150 times a second, 5 s | 327 turns | 0.12 s | 49 | 1.1 s |

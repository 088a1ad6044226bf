# Five things that are still slow

Of 22 small cases that once showed a wrong answer, harm to others or a slow plan, and that PostgreSQL 15 passes, `47e81b5a` passes 17.
The other five give right answers, but miss a bound on time. None breaks a [guarantee](../docs/guarantees.md). These are release builds, on 32 cores
at load averages of 70 to 110, so the times are too long. The causes of the first four do not depend on that.

| case | wanted | measured | why |
|---|---|---|---|
| `owner = 777 AND status = 'done'` on 500,000 rows, all of them done, with an index on each column | 50 ms | 1,970 ms | With [no statistics](planner.md#no-statistics) the two indexes look alike, and `EXPLAIN` shows the one on `status`. So it does for `status = 'done' ORDER BY at DESC LIMIT 20`, which it then sorts. An index on both columns avoids that. |
| `owner IN` a list of 1,000, on the same table | 200 ms | 4,221 ms | Every table is taken to have 100,000 rows, so a full scan looks cheaper. A list of 100 uses the index. |
| taking the first job of a queue, just after a million were deleted | 20 ms | 142 ms | The scan passes the deleted rows, which stay for the [retention](../docs/developing/history.md) whatever `VACUUM` says. |
| adding to a counter in each of 400 rows of 100 KB | 160 ms, by the 22 ms of narrow rows | 1,503 ms | A row is logged and stored whole. Keep such a counter in a table of its own. |
| eight serializable clients that each sum ten rows and update one | 500 commits in 5 s | 157, 255 and 333 | [One of the rivals always wins](serializable-progress.md), but they commit one at a time, so the rate follows the machine's latency. `d6066e1` made 211 and 255, in turn with the last two runs. It was not measured on a quiet machine. |

The first three have passed since [the planner has had statistics](tailored-plans.md).
`./dev known-bugs a_counter_in_a_wide_row serializable_rivals` shows the other two.

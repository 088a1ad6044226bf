# Twenty queries that the planner was not tuned on

**The problem.** The benchmark's tasks had been tuned on, so they could not show what was left. Twenty more were written, and run once on release 0.4.0 before anything was changed.
All agreed with PostgreSQL, and one took over five times as long and over 5 ms. Their plans showed more than their times did.

Each line is one change, and the task that only it touches. The times are in ms, at 450,000 transfers, from one run each. The machine's load fell from about 100 to about 40 between the runs,
and tasks that no change touched gained up to three times. So trust the counts of requests, and only the largest gains in time.

| what was wrong | change | before | after | PostgreSQL |
|---|---|---|---|---|
| A window over every posting fetched each row through an index, on one thread | A window whose rows are then filtered runs on the parts of a shuffle | 3,485 | 246 | 1,563 |
| Two `count(DISTINCT)` sent every value to one thread | Each is grouped by itself, and the single rows are joined | 405 | 52 | 122 |
| For `OFFSET 5000`, each of nine shards sent 5,025 rows | Each is first asked for about its share | 20 | 7.7 | 1.0 |
| A fetch began with 256 rows, lest they be wide. A day's totals took 6 round trips | It begins with what the statistics say will fit | 6.4 | 3.4 | 0.4 |

That share was first reckoned at 256 bytes a row, some three times too much. Reckoning it by the columns gained nothing that this machine's noise would show.

`NOT IN` between columns that cannot be null is now an anti join, which is spread and can go to disk. With nulls it would take three readings of the subquery, and is still hashed in memory.

In TPC-H's Q7, an `OR` across two tables was counted twice: once in the filters that it implies, and again in the join. Seven times too few rows were expected, and so lookups were chosen.

The first try shuffled any filtered window. One over four currencies then took 2,084 ms instead of 1,050, since one thread sorted most of the rows. So it takes 64 partitions.
A window that nothing filters stays on one thread. Its rows would come in no order, and many such queries have no `ORDER BY` and still expect one.

**Not mended.** A row that is fetched through an index costs some 3 µs, against PostgreSQL's 0.2, since it comes to the coordinator before it is filtered.
So finding 100 failures among the oldest 7,000 transfers takes 25 ms against 1.4. The shard should follow a local index to its rows itself. Nor is any join made between rows at their common shard.

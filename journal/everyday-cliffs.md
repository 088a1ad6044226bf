# The cliffs of everyday SQL

**The problem.** Ordinary tasks took 10 to 1,900 times PostgreSQL's time. Most paid a round trip for each row, and the rest read far more rows than they needed. The goal was three times.

| cure | why this way |
|---|---|
| Inline SQL functions after binding | The body is bound just as a call would bind it, so names and privileges need no second set of rules. A body that cannot be bound stays a call. |
| Run a repeated write in step, through the ordinary code | Rewriting the runs as one statement would have changed errors, row counts and the order of locks. Here anything unusual undoes the batch, and the plain way decides. |
| Put off the writes of loops and `AFTER` triggers | They then use the same batch. |
| Know a trigger that only computes by its words | A body is bound only as it runs. A false alarm costs only speed. |
| Search sorted rows for a join on a range | It is a part of the hash join, so it serves every kind of join. It runs at the coordinator, since the shards would need a new message. |
| Count the rows of a deep `OFFSET` | Shards can already count a span. A sample by hash would make better guesses, but needs a new operation. It serves only integers, dates and timestamps. |

None of the alternatives was built.

**Measured** by `bench/queries/everyday` at 200,000 payments, as our time over PostgreSQL's. The cures were built together, but each of these tasks mostly uses one.
The two runs were an hour and a half apart, at loads of 45 to 80, and other work had landed in between. Untouched tasks moved too: the queue from 4.3 to 0.9, and the recursive query from 2.3 to 6.5.
So the counts of round trips in `testing/sim/tests/queries.rs` and `testing/sim/tests/rules/batches.rs` are the firmer evidence.

| task | before | after |
|---|---|---|
| a filter on a stable function's rows | 1868.1 | 2.7 |
| a first page with GROUP BY | 67.5 | 4.8 |
| an upsert beside an updated_at trigger | 412.0 | 2.5 |
| executemany of inserts with a serial key | 30.2 | 3.1 |
| executemany of updates | 9.6 | 1.3 |
| a deep OFFSET | 10.7 | 1.3 |
| a deep OFFSET in an index | 5.6 | 1.0 |
| a join on a range of dates | 78.6 | 2.7 |
| a row trigger that inserts | 115.2 | 4.0 |
| a row trigger that reads | 156.9 | 43.2 |
| a row trigger that updates | 9.0 | 0.7 |
| CREATE INDEX on a full table | 13.5 | 1.8 |
| a PL/pgSQL loop of inserts | 215.3 | 3.3 |
| a sum of a SQL function | 24.7 | 0.8 |

At 20,000 payments the offsets and the range join still take nine or ten times as long. The [full table](../bench/queries/README.md#everyday-tasks) has the tasks that were not cured.

**What went wrong on the way.**

- A handler could have seen a loop's variables run ahead of a write that had failed. Nothing is now put off under a handler.
- An upsert in batches raised a later row's trigger error before an earlier row's failed check. A script recorded from PostgreSQL caught that.
- A batch with a serial key gained nothing at first. Its transaction was tried blind, which draws one number at a time.
- Inlining would have hidden a function's reads from the audit log. Audited sessions have plans of their own.

The simulator's workloads never make a batch that is undone, so only stories test that, and none of them has faults.

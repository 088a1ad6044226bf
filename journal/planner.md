# Planning without statistics, and running as streams

**The problem.** Joins, subqueries and indexes need choices, and a wrong one costs a round trip for
each row or the memory of a whole table. A plan is also shared by every run of its statement, with its
literals lifted out, so it cannot look at values.

## No statistics

This is now how a statement's first plan is made. [Statistics came later](tailored-plans.md).

We could have sampled the shards. But a plan would then change as data grew, on one coordinator and
not on another, and a payments service wants the plan that it was tested with. So every table is taken
to be large, and the choices that depend on size are made as the plan runs.

| what is unknown | what is done | what showed the need |
|---|---|---|
| whether to look up or to hash | Look up. For every 4,096 lookups and rows found, read a page of the whole side at each shard. If that ends within 64 MiB, hash | 100,000 entries joined to 1,000 accounts: 146 round trips by lookups alone, and 24 now |
| how often a correlated scan with no key will run | Run it four times, then read it once and hash it | TPC-C's conditions 10 and 12, with a subquery for each of 30,000 customers, did not end in a minute. With this and the rule below they take 2 s and 1 s |
| whether a parameter meets a partial index's predicate | Plan both ways, and choose when the value is known | a job queue's `state = 'new'` is `state = $1` once lifted |
| how many rows a cursor, or a lock under a LIMIT, will want | Pages start at 2 KiB and grow eightfold | otherwise each job taken reads 512 KiB from every shard |

One guess was simply wrong. We took each further column of a key to keep 30% of the rows, so
`(warehouse, district)` of `order_line` was 30 rows. It is 30,000, and it was hashed for every customer.
A prefix is now taken to be larger for each column of the key that it leaves open, and for an equality
that it leaves to the filter.

## One pass, from the top

There is no list of rewrite rules. A reader *demands* columns, conditions, an order and a count, each
operator hands on what it can, and the scan turns what arrives into keys. A lookup join is the same
scan, with the outer row's values as slots. So lateral joins, correlated subqueries and index joins are
one mechanism, and what helps one helps all. Join order is greedy from each possible start. Planning
holds its thread, so its effort is counted: a join of 290 tables took 14 s before it was counted by
the size of the join, and 0.3 s after, in a debug build.

## Waiting inside an expression

The evaluator is the shards' own, and is synchronous. A second, asynchronous one would have been a second
set of answers to keep right. Computing every subquery and `nextval` beforehand would make
`CASE WHEN n > 0 THEN (SELECT ...)` fail where PostgreSQL does not. So a call that must wait suspends its
row, the batch's calls are answered together, and the row is replayed with the answers.

## Locks in order

Writes go to all their shards at once, but for [a few rows at READ COMMITTED](bugs/bx-deadlock-within-one-statement.md). `ORDER BY id FOR UPDATE` cannot: it is how applications avoid
deadlocks. It takes a round trip for each change of shard. Locking everything at once and falling back
would need a way to give locks back.

## Measured

On one machine with 32 cores that was also compiling, with a load average near 100. Only the
comparisons within a row mean anything.

| | | |
|---|---|---|
| a page of 20 by an index, median of 2,000, alternating | 2.15 ms at 100,000 rows | 2.24 ms at 10 million |
| a row by a unique index, likewise | 0.93 ms | 1.00 ms |
| the coordinator's CPU for a point read, three runs | 59 to 63 µs before | 62 to 67 µs now |
| the data nodes' CPU for a sum of a million rows | 220 ms before | 200 ms now |

TPC-C is in [`bench/tpcc`](../bench/tpcc/README.md).

## Lookups that no key helps

A `NOT EXISTS` between two subqueries did not end when it was planned without statistics. Its left side was guessed at ten rows, for which ten scans that stop early cost less than one hash table.
Only a lookup by a key could turn to hashing, and only a bare scan was hashed once it had been repeated. Now any lookup that is thought to read an eighth of its side turns after four rows, to a join that can go to disk.
With 500 rows on each side, 6,012 requests became 68. Forbidding such lookups would have made a join with one left row send and hold a whole table.

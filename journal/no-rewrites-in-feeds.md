# A feed sends nothing for a rewrite

## The problem

Releases 0.4.0 and 0.4.1 sent a rewrite's new values, so that a subscriber could leave out the `USING`. [That design](rewrites-in-feeds.md) had to guess which statement the subscriber had run.
At 0.4.1 it took about 2,950 lines, and was behind four of the 17 known issues that lose data or give wrong answers, and two outages. Twelve of its cases were expected to fail.
Its own journal proves that no stream suits both a subscriber that runs the `USING` and one that does not. Of the twelve, seven pass against PostgreSQL 15: we were harming subscribers that are right.

## Options

| option | |
|---|---|
| Go on mending it | The proof says that this cannot end. Each of the last three mends added a kind of record |
| Send the values only to slots or publications that ask | Keeps all of the code, and all of its bugs for whoever asks. Not built |
| Send nothing, and refuse nothing | Exactly PostgreSQL, but for new serial columns. Two PostgreSQLs numbered 40 of 40 rows alike, by the order of their heaps. Between us and a subscriber, 0 and 6 of 40 agreed, so later updates would go to the wrong rows in silence |
| **Send nothing, warn, and refuse a rewrite that draws from a sequence** | Chosen. The removed code is in `c7334814` |

A consumer that cannot run the `USING` loses the promise of 0.4.0. `UPDATE t SET c = c` sends it the same rows, with no guess, if the key stays.

## How a draw is detected

| option | |
|---|---|
| Look for `nextval` in the new column's default | Misses `DEFAULT next_invoice()` and `USING nextval(...)`, which have the same hazard |
| Refuse every volatile default | Refuses `gen_random_uuid()`, which no PostgreSQL subscriber can reproduce either. Its users already know to backfill |
| **Count the session's draws across the rewrite** | Chosen. It needs no analysis of bodies, and an empty table passes by itself. It also refuses a function that draws for another purpose, such as an audit row's key, which is loud and rare |

A publication that is created while an unpublished table's rewrite is open fails that transaction with `40001`, as before. Its retry is then refused.

## Commits of older releases

A row that 0.4.1 logged for a rewrite ends the feed. To skip it would break, in silence, the promise under which the statement was run. To send it would keep 1,042 lines of the decoder.

The plan was to end a feed at every commit that has DDL and no complete log, taking those for cluster version 6. That was a wrong guess. Today's commits look the same if they are another database's DDL,
a step of an index build, or a `DROP TABLE` that began before the database's first slot. So the decoder compares the two catalogs, and ends only if a published table has new storage, or was written and then dropped or detached.
The check at commit rules out both for today's commits.

## Tests

The cases that needed a subscriber to be converted were deleted, since they assert the old promise. Those in which it runs the same statements stay, and the seeded search of migrations now runs against PostgreSQL too.
The search of writes no longer skips the `test_decoding` lines of a rewrite's transaction, and compares them with PostgreSQL's.

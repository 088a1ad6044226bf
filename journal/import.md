# Moving in from a live PostgreSQL

## The problem

A trial as a payments company found no supported way in. `pg_restore -j4` with the writers stopped took nine times as long as into PostgreSQL. A replicator written for the trial stopped writes for 11 s,
8 of them for a checksum that grows with the data, and handled no deletes, restarts or changes of schema.

The targets were that writes pause for under 5 s at 5,000 transfers a second, whatever the size, and that ten million rows with their indexes copy within twice the time of `pg_restore -j4`.

## The choices

These were made by reasoning, except where a number is given.

| question | chosen | not chosen, and why |
|---|---|---|
| where it runs | in the operator's process, as a SQL client of both sides | `CREATE SUBSCRIPTION` in the cluster would need a worker with a lease and stored passwords, and would still leave the schema, roles, sequences and cutover to a tool |
| the client | tokio-postgres for SQL and `COPY`. It cannot open a replication connection, so that one is our `pgclient`, on the same `postgres-protocol` | `pg_logical_slot_peek_binary_changes` needs no such connection, but decodes again from the slot's restart point at each call, and exports no snapshot |
| applying | net a batch by key, then one `DELETE` and one `COPY` for each table | a statement for each change pays a round trip for each. Bulk `UPDATE` must order rows that exchange unique values, and cannot set an identity column |
| unchanged TOAST values | read them back from the row that is about to be deleted | `REPLICA IDENTITY FULL` everywhere would change the source, and swell its log |
| resuming a copy | each table has its own snapshot's LSN, and the feed skips what is below it | one snapshot for all dies with its connection, so every kill would cost the whole copy. Chunks are ranges of pages, which mean nothing in a later snapshot, so a partial table begins again |
| `TRUNCATE` during the copy | each chunk checks that its table's file is still the snapshot's | locking every table for the whole copy, as `pg_dump` does, would queue the application behind its own `TRUNCATE` for hours |
| closing a side | a statement trigger on each table | `default_transaction_read_only` is only a default, and stays on in a pool's open sessions after the cutover. A connection limit or a revoked grant does not bind a superuser, which many applications are |
| noticing DDL | a digest of the catalog, with `xmin` wherever maintenance leaves that alone | `pgoutput`'s Relation messages miss a rewrite to the same type, which changes every value and sends nothing. An event trigger would put our code in the source's migrations |
| verifying | stop the apply at a temporary slot's LSN, and hash both sides there | a checksum inside the pause was most of the trial's 11 s |
| what `check` knows | it tries the schema in a scratch database | a list of missing features would be out of date within a day |

Deleting 5,000 of 200,000 rows took 62 ms by `key = ANY (array)` and 372 ms by a join to `unnest`, on a busy machine. So a simple key takes the first form.

`session_replication_role` is part of a plan's outlook, and the planner leaves out the triggers and foreign keys that will not fire. Deciding at run time would have been a smaller change,
but a table with any `BEFORE` row trigger would then have been written a row at a time.

## Measurements

The source had a million accounts and nine million transfers, with two primary keys and one more index: 932 MB. The cluster had three data nodes and two coordinators, was built without LTO, and shared 32 cores with
the source and with compilers. So only the ratios mean much. The import keeps its indexes up as it copies, and `pg_restore` builds them afterwards.

| run | `pg_restore -j4` | `import run`, until the cluster could be read | ratio |
|---|---|---|---|
| with two foreign keys, at a load average of 50 to 70 | 29.1 s | 32.4 s | 1.1. It is 1.4 with the cutover's check of those keys, at 3.8 s each |
| with none, at 70 to 90 | 16.9 s | 38.8 s | **2.3** |
| with none, and the compilers paused | 13.4 s | 14.4 s | 1.1 |

At 5,000 transfers a second the cluster stayed 0.2 to 0.3 s behind. `verify` compared the ten million rows in 11 s meanwhile. The cutover paused writes for 0.47 s, in one run. The highest rate that can be followed was not measured.

## What went wrong

- **A delete of 32,000 keys ran for minutes.** To give an unused parameter a type, it had the condition `$1::bigint[] IS NOT NULL`, which the plan kept as a filter on each row. Without that it took 0.45 s.
  The likely cause, which was not traced, is that the whole array went to the shard with every key.
- **Checking two foreign keys took 128 s.** The query had `LIMIT 1`, so the planner expected an early match and looked up each of nine million parents. With `min` it is a hash join, and one key took 3.8 s.
- **400 sequences paused writes for 4.9 s**, since each `setval` is a commit of about 10 ms. They are now set before the pause, which sets only those that have moved since.
- **Dropping a tokio-postgres client does not close its socket** while a query is outstanding. A cutover that had timed out would have kept its locks on the source, and so blocked its own undo. `Session` closes it.
- `CONNECTION LIMIT 0` was to keep applications out of a half-copied database, but the cluster has no such limit on a database. `CONNECT` is revoked instead.

## Equal rows on the way back

In a table with no key, the old PostgreSQL changed `1.0` where the cluster had changed `1.000`. Its subscriber scans for the first row whose columns are all `=` to the old row's, and a feed cannot tell it more than that row.
The importer's own apply compares rows as text, so the way in never had the fault. `tests/import/equal-rows.sql` now shows that for nine kinds of column.

| option | verdict |
|---|---|
| warn, as was done for `json` | The result is wrong in silence, and is found only after going back. |
| add a hidden key to such tables on both sides | It rewrites the source's tables under a lock, and changes `SELECT *`. |
| apply the way back with the importer's own code | It would be exact, but a process of the operator's would have to run for as long as the way back is wanted. |
| refuse a list of types | Any type that was forgotten, or is added later, would be wrong in silence. |
| **refuse all but a list of types** | Chosen. It looks inside domains, arrays and composite types. `numeric(12, 2)` and `char(4)` pass, since the modifier gives equal values one form. |

The cost is that an append-only log with a `jsonb` column and no key now rules out the way back, though nothing would ever look a row up there. So `import check` names every obstacle before the copy, by the same queries as the cutover.

## What is still in the way

- The schema is made twice, once to check it, at about 17 ms a statement on a busy machine: 50 s and then 43 s for 400 tables.
- One connection applies all changes, and one thread carries the whole copy.
- A change of schema costs the whole import, even if it only adds a partition.

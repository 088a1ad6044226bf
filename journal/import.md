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

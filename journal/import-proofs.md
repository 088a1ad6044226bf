# An import proves what it relies on

## The problem

Testers found 16 bugs in 0.5.0's `import`. It cut over from a source that had lost commits, went back to one, and left both sides taking writes. It checked lists and identifiers, and not the databases.

The options below were weighed by reasoning. Only the chosen ones were built.

## Has the source lost commits, on the way in?

| option | verdict |
|---|---|
| compare the timeline | A restored disk keeps its timeline. |
| compare all rows after each restart of the source | It is right only at the cutover, and readers of the cluster see a mixed history until then. |
| leave the slot one transaction behind, and expect that transaction again | It writes nothing to the source, but an idle database would hold its log for ever, and it says nothing of the copy's snapshots. |
| a marker row in a table | A publication `FOR ALL TABLES` would send it to subscribers that lack the table. |
| **a sequence, set to the log's end before each position is stored** | Chosen. A sequence is logged, and no publication has it. It costs one commit for each batch. Setting it moves the log and so causes another batch, so an idle import is paced: it took 5 transaction ids in 5 s. |

## Has it lost commits, on the way back?

No process of the importer's runs then, and a standby's gap can be followed by later commits, so no marker at the end shows it.

| option | verdict |
|---|---|
| a marker in every transaction | It would slow every write of the application's. |
| always compare all rows | Every undo would pause for as long as `verify` takes, which was 11 s for ten million rows. |
| **compare all rows if the server's start time has changed** | Chosen. It would miss a virtual machine that is restored together with its memory. |

The cutover also waits for connected standbys to flush the guard. With a standby's receiver frozen, it gave up at `--longest-pause`. Otherwise the promoted standby refused writes and `nextval`.

## Closing the source

| option | verdict |
|---|---|
| `CONNECTION LIMIT 0` | The source could not be read, superusers pass, and an importer that is no superuser could not undo. |
| revoke rights on sequences | Owners of definer functions, superusers and `pg_write_all_data` pass, and a revocation waits for no open transaction. |
| `setval` to the maximum | It is not transactional, a cycling sequence starts again, and a reader sees a false `last_value`. |
| **end each range where the sequence stands** | Chosen. It is transactional, waits for open users, and binds superusers. The manual's `DROP SCHEMA` must undo it, so an event trigger restores the ranges before any `DROP SCHEMA`, and ends them again if it survives. |

A superuser's DDL is allowed, since the manual's remedies need it, and is followed by closing whatever it has made. An importer that is no superuser cannot create event triggers, and that case stays open.

## Closing the cluster

A flag in the stored database would have had to wait for a cluster version, and would not by itself wait for open writers, as creating a trigger does.
So the triggers stay, always fire, and pass only the importer. The engine refuses sequences while the view `ledgerline_import.closed` exists.
The first draft looked for the event trigger instead, but that lookup scans the whole catalog, at every `nextval` of every database.

Grants were first replayed under `SET SESSION AUTHORIZATION`, as pg_dump writes them. That made the guard take the importer for another role, so they use `SET ROLE`.

## Long index entries

A row trigger would take a table's writes off the template route, so a `CHECK` is used. `EXPLAIN` showed the same routes with it. PostgreSQL compresses long entries, which a check cannot predict, so it refuses all but those that the source already held.

## The pause

These are of `cutover --way-back` with no load on the database, alternately with 0.5.0's importer and this one, on a debug build's cluster at a load average of about 75. Each table had a sequence, and every fifth a unique index on text.

| tables | 0.5.0 | this |
|---|---|---|
| 10 | 0.33, 0.27 and 0.28 s | 0.66, 0.54 and 0.42 s |
| 100 | 0.28, 0.18 and 0.29 s | 1.02, 0.78 and 0.78 s |

The pause has gained a `pg_dump`, two `ALTER SEQUENCE` for each sequence, and the checks. Their shares were not measured, and 0.5.0's importer was a release build.

## Not done

- A GIN index on an array of text can get an element that is too long for PostgreSQL. That was not tried, and is not refused.
- A check that depends on the time zone can pass in an application's session and fail in the importer's or the subscriber's.
- A row that fits its partition only by the source's collation stops the import if it is written after `check`.

# Temporary tables

Migrations and batch jobs make temporary tables, some in every transaction. Any stored definition starts an epoch, and an epoch sends back every blind commit in flight and has every thread plan afresh.
So a session that made them in the ordinary way would slow every transfer in the cluster.

| where the definitions are | verdict |
|---|---|
| In the stored catalog, in a schema for each session | Least code, and dependencies work as in PostgreSQL. But one epoch to make a table and three to drop it (two gates and the commit), and all such commits take turns at one row. |
| **In the session, laid over each catalog** | Chosen. The simulator's story counts no epoch for making, indexing, rewriting, emptying and dropping. The price: other sessions cannot see what depends on the objects that they change. The next section deals with that. |

| where the rows are | verdict |
|---|---|
| In the coordinator | Fastest. But it needs a second store with savepoints, indexes and spilling beneath every read and write, and one more branch in the transfer's path. |
| **On the shards** | Chosen. Everything works as for any table, and a transaction over both kinds is atomic. They are no cheaper than permanent rows. |

| how a dead session's storage goes | verdict |
|---|---|
| Whoever can take the session's lock reclaims it | A lock dies with its shard's leader. A living session would then read a reclaimed table as an empty one. |
| **A lease that expires at a timestamp of the oracle's** | Chosen. A snapshot below the expiry needs no message to know that the rows are there. `read-past-a-temporary-lease` plants the wrong answer. |

## When another session changes what they rest on

The first version (commit `7c580330`) let any change through, and dropped each temporary object whose grounds had changed. A new field in a row type so made a table vanish with its rows, and a dropped
function took the whole table whose default called it. Expressions also kept stale copies of an enum's labels and of a domain's checks.

| option | verdict |
|---|---|
| Drop the object | Loses rows in silence, where PostgreSQL keeps them or refuses the change. |
| The owner rewrites its rows at their next use | Needs a definition in the middle of a query, perhaps inside a stable function or a cursor. A value inside an array of composites has no conversion. |
| The owner keeps a private copy of the old type | Values carry their type's OID, so the copy would need the same one. |
| **Publish the grounds, and refuse what would need a rewrite** | Chosen. One row for each session that has any grounds. It costs a definition that changes an existing object one scan of those rows. A permanent table gets the same refusal for a row type's fields. |

Everything else is followed when the objects are laid over a catalog, by the editor's own code for cascades, labels and domains. A drop with `CASCADE` removes only the dependent column, default, constraint or trigger.
`change-under-a-temporary-object` plants the old behaviour.

Two things depend on more than a list of grounds can say, and are refused: an index on a user's function, whose reach is by names, and an SQL-standard body, which each rename must respell.

## What the first plan missed

- **OIDs are never reused, and a cluster has a billion.** A table with a key takes five, so a thousand temporary tables a second would use them all in under three days. Temporary OIDs go round in a range of their own, and storage has a 62-bit counter.
- **Data nodes read the tombstones only after a new epoch.** The first version had them read in every round. A read renews its shard's lease, which is logged, which calls for another round: no idle cluster came to rest, and three of three seeds failed.
  Now discarded storage is only listed, and one transaction a minute gives it all its tombstones. So temporary tables cost a cluster one epoch a minute, however many there are.
- **A statement keeps 16 plans for all sessions.** Seventeen sessions with temporary tables would have evicted the transfers' plans, so each has a cache of its own.
- **`CREATE TEMP TABLE t (LIKE t INCLUDING ALL)` copied no defaults or indexes**, because the second look at the model's name found the new table. A permanent table that hid its model had the same fault.

## What remains

The shard that has the tombstones deletes 2,048 in a round of ten seconds. A cluster that drops or empties more than about 200 tables and indexes a second builds a backlog, which drains when it slows.

The options were compared by reasoning and by counting epochs. No rate was measured.

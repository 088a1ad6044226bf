# Temporary tables

Migrations and batch jobs make temporary tables, some in every transaction. Any stored definition starts an epoch, and an epoch sends back every blind commit in flight and has every thread plan afresh.
So a session that made them in the ordinary way would slow every transfer in the cluster.

| where the definitions are | verdict |
|---|---|
| In the stored catalog, in a schema for each session | Least code, and dependencies work as in PostgreSQL. But one epoch to make a table and three to drop it (two gates and the commit), and all such commits take turns at one row. |
| **In the session, laid over each catalog** | Chosen. The simulator's story counts no epoch for making, indexing, rewriting, emptying and dropping. The price: another session can drop a type that one uses, so each object records what it rests on, and goes when that does. |

| where the rows are | verdict |
|---|---|
| In the coordinator | Fastest. But it needs a second store with savepoints, indexes and spilling beneath every read and write, and one more branch in the transfer's path. |
| **On the shards** | Chosen. Everything works as for any table, and a transaction over both kinds is atomic. They are no cheaper than permanent rows. |

| how a dead session's storage goes | verdict |
|---|---|
| Whoever can take the session's lock reclaims it | A lock dies with its shard's leader. A living session would then read a reclaimed table as an empty one. |
| **A lease that expires at a timestamp of the oracle's** | Chosen. A snapshot below the expiry needs no message to know that the rows are there. `read-past-a-temporary-lease` plants the wrong answer. |

## What the first plan missed

- **OIDs are never reused, and a cluster has a billion.** A table with a key takes five, so a thousand temporary tables a second would use them all in under three days. Temporary OIDs go round in a range of their own, and storage has a 62-bit counter.
- **Data nodes read the tombstones only after a new epoch.** The first version had them read in every round. A read renews its shard's lease, which is logged, which calls for another round: no idle cluster came to rest, and three of three seeds failed.
  Now discarded storage is only listed, and one transaction a minute gives it all its tombstones. So temporary tables cost a cluster one epoch a minute, however many there are.
- **A statement keeps 16 plans for all sessions.** Seventeen sessions with temporary tables would have evicted the transfers' plans, so each has a cache of its own.
- **`CREATE TEMP TABLE t (LIKE t INCLUDING ALL)` copied no defaults or indexes**, because the second look at the model's name found the new table. A permanent table that hid its model had the same fault.

## What remains

An object goes even if what it rests on has only changed harmlessly, as a row type does by a new field. `./dev known-bugs a_temporary_table` shows that.

The shard that has the tombstones deletes 2,048 in a round of ten seconds. A cluster that drops or empties more than about 200 tables and indexes a second builds a backlog, which drains when it slows.

The options were compared by reasoning and by counting epochs. No rate was measured.

# PostgreSQL's logical replication, without a WAL

## The problem

Debezium and PostgreSQL's subscribers expect a log: a position for each change, and changes in the order in which statements made them.
[The stream](change-stream.md) has one timestamp for each commit, and the net change to each row, in the order of keys.

## Positions

| option | |
|---|---|
| A counter for each slot, of the changes sent | `pg_current_wal_lsn()` would have no meaning, and a subscriber compares the LSNs of two slots when it copies a table |
| The timestamp, for every change of a commit | Debezium goes on after the last LSN that it handled. Stopped within a transaction, it would skip the rest |
| **The timestamp, doubled** | Chosen. A commit has an LSN and an end of its own, and its changes are numbered just below it (`crates/services/changefeed/src/lsn.rs`) |

Any coordinator computes the same LSNs, so a slot stores only what was confirmed.

## The order within a transaction

Keeping the statements' order would put a sequence number in every row of every commit, with or without a feed. So a feed sends net changes, and must find an order that a copy can apply one row at a time.
A subscriber checks unique indexes but not foreign keys. Deletes therefore come first. Two rows that swap a unique value have no order that works, so such updates are sent as deletes and inserts.

That takes several passes over a transaction. A coordinator has no disk, so one of over 4 MiB is read again from the shards.

## Smaller decisions

- **A rewrite is sent as a difference.** PostgreSQL sends nothing for one, and a copy is then silently wrong after `USING`. `TRUNCATE` and inserts would be simpler,
  but Debezium skips truncations by default, and a subscriber refuses one of a table that others refer to.
- **A table with no replica identity is sent as `FULL`.** PostgreSQL refuses to update it, because its WAL lacks the old row. We always have the old row, so creating a publication need never fail a payment.
- **A slot has a lease**, in the row that holds its position, so that one write both renews and confirms. A consumer whose coordinator dies waits up to 4 s for it.

## How it is held to PostgreSQL

`tests/compat/run decoding` runs one script on both servers, and compares what the plugins say. `subscriber` and `debezium` run the real consumers.
The simulator's workload `feed` and the drill hold a feed against the ledger under faults.

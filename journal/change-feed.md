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

This choice lost events, and [change logs](change-log.md) have replaced it.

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

## Lag and cost

`bench/feed BINARY --style idempotent --seconds 8 --clients 2048` at `8057b2b2`: a million accounts, with the whole cluster and all its clients on one machine of 32 cores.

| readers | transfers a second, in three turns | servers' CPU for each | the feed's lag, p50 and p99 |
|---|---|---|---|
| none | 101,900; 98,900; 96,000 | 190 µs | |
| a feed and a following backup | 82,800; 91,900; 94,200 | 199 µs | 0.25 s and 0.32 s |

The medians differ by 7%. Other machines took some of the CPU during the first turns, in which a feed alone gave 67,100. Most of the lag is the wait for a resolved timestamp.

One run of 12 s with `--clients 4096 --rate 100000`, on tmpfs, was near all that the machine could do. **It missed the target of a second**: p50 0.72 s, p99 1.5 s.
We suspect that a feed gets too little of a busy thread, since it takes one batch in each turn. Taking several cut a catch-up beside 1,000 clients from 3.0 s to 2.1 s in one noisy run,
which was too little evidence to keep it. A coordinator that serves only the feed has not been tried.

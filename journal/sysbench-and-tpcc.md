# Where sysbench and TPC-C spend their time

## The problem

Beside PostgreSQL with two standbys, sysbench's `oltp_read_write` made 0.14 of its rate, where it had made 0.27, and TPC-C made 0.42. The targets are 0.6 and 1. **Both are still missed.**

All times here are of a release build from before these changes, with 64 clients, three data nodes and TLS. **The machine's load was 40 to 60 on 32 cores**, so only ratios within one table mean anything.

## 0.14 seems to be the machine, and not a regression

One binary made 1,097, 964, 1,004 and 524 transactions a second within five minutes, as other work came and went. A build of this release had made [2,960 on a quiet machine](oracle-gateway.md#beside-postgresql), which is 0.37.
Each hop waits for a core on a full machine, and a transaction has 96 of them where PostgreSQL's has about 42. No older build was run beside this one, so a small regression is not ruled out.

## Statement by statement

From `pg_stat_statements`. A *trip* is a round trip from the coordinator to the shards or to the oracle.

| sysbench, 4 tables of 100,000 rows | in a transaction | ms each | trips |
|---|---|---|---|
| a read by key | 10 | 2.1 | 1; the first takes 2 |
| a range of 100 rows, at all nine shards | 4 | 3.8 to 4.5 | 1; the first takes 2, since it moves the snapshot |
| `UPDATE` of a column with no index | 1 | 2.0 | 1 |
| `UPDATE` of an indexed column; `DELETE` | 2 | 4.0; 3.7 | 2: the row, and then its entry |
| `INSERT` | 1 | 3.4 | 2, and now 1 |
| `COMMIT` | 1 | 2.4 | 1 |

| TPC-C, 8 warehouses, READ COMMITTED | share of the statements' time | ms each |
|---|---|---|
| locking a district or a warehouse, which is mostly waiting | about 60% | 23 to 26 |
| the ten updates of stock | 10% | 1.2 |
| `COMMIT` | 4% | 2.3 |
| `LIMIT 1 FOR UPDATE`, in a delivery | 4% | 4.7 |
| other statements by key | | 1.1 to 1.4 |

Several guesses were wrong:

- **Retries** are not it. One of 5,580 sysbench transactions got `40001`, and no TPC-C transaction did.
  That is with uniform keys. With sysbench's own skewed keys, two tables of 10,000 rows and 16 threads, **it retries about once for each commit**, both before these changes and after. [The default level](stale-reads.md#what-it-costs) is known to cost such a mix.
- **Planning** is not it. Binding and planning do not appear in the profile.
- **Commits** seem to be carried. Each takes about one trip and one sync, where two phases would take two of each. That is judged by the time, and not by a counter.

The profile is flat. Of the coordinator's samples, a fifth is polling, 14% is `send`, and 10% fetches pages. Of a data node's, 12% is `send` and 18% reads pages, of which 4 points froze the store.

## What changed

Each gain is a count in the simulator. None was timed on real processes.

| change | what it gains alone | bound in |
|---|---|---|
| [An insert tries all of its rounds at once](#an-insert-in-one-trip) | 2 hops for each insert with a given key and an index, or 2 for each unique index if it has several. Sysbench falls from 100 hops to 98, with logged commits | `hops.rs` |
| A short page is read from the row cache, and the store is not frozen for it | No RocksDB snapshot and no sealed run for each page. By the profile that is 4 to 5% of a data node under sysbench | `costs.rs`, with the next row |
| A page's futures are built in their boxes, and its slow path is boxed apart | With the row above, a range at six shards allocates 120 kB where it took 245, in 472 allocations where it took 496 | `costs.rs` |
| A walk finds its ends in a leaf by binary search | Comparing each key with both ends was 2% of a data node. Some of that was the rows' cache misses, which remain | |

So expect about a tenth more from sysbench, and less from TPC-C, whose new-order saves one trip in about twenty.

### An insert in one trip

A row and its entries went in rounds, so that nobody waits for a row while holding an entry, and so that the first duplicate is PostgreSQL's.
A sorted batch of locks already had a way round that: try all at once under a savepoint, never wait, and give everything back if one is held. An insert of up to 64 changes now does the same.

The price is paid by an insert that meets a held key, or a duplicate in a unique index. It takes two more trips, and its transaction's commit is then logged and not carried. A duplicate primary key costs nothing more, since no other error could precede it.
The first story for this passed with its bug planted. Its row had equal values in all columns, so the row and its entries lay at one shard.

## Why the targets stay missed

A closed loop of 64 clients makes 64 divided by the time of a transaction. The rates are from quiet machines, before these changes, and the hops are with carried commits.

| | hops | ms for a transaction | µs for a hop | PostgreSQL's ms | the target needs, in µs for a hop |
|---|---|---|---|---|---|
| `interactive`, 64 | 21 | 3.41 | 163 | 3.65 | 158 |
| `orm`, 64 | 27 | 4.98 | 185 | 4.63 | 172 |
| `interactive`, 256 | 21 | 7.53 | 359 | 12.95 | 308 |
| `orm`, 256 | 27 | 12.24 | 453 | 16.40 | 337 |
| sysbench, 64 | 96 | 21.6 | 225 | 8.0 | 139 |

A polled hop with its work [could take about 30 µs](wake-ups.md#the-problem). The rest is the sync, and waiting for the turn of a thread that is nearly full: a data node's first thread with 64 clients, and the client threads with 256.
So the rate follows those threads' CPU, and sysbench needs 38% less of it from a profile with no peak. `interactive` and `orm` have no index and no range, so nothing here changes them.

TPC-C is bound by its hot rows. A payment holds its warehouse for five or six statements and a commit, and a new-order its district for about twenty. Each is a trip, where PostgreSQL's is a call within a process.

## Not built

| option | what it would save | why not |
|---|---|---|
| Keep a locked row at the coordinator, and send its update with the next write | 2 of `orm`'s 5 trips to shards, and 11 of a new-order's 20. It is the one change that could reach those two targets | Every reader, savepoint and early run would have to flush or requeue such writes. That needs a model |
| Send an index's entries with the next write | 2 more of sysbench's trips | The same |
| Prove a later read's freshness at the first write | 13 of sysbench's 14 timestamps | A leader's lease may have run out by then, which would fail a slow transaction for nothing |
| Drop a filter that the key's range implies | 2.6% of a data node | A parameter of another type does not give an exact range |
| Look up both sides of a join by key at once | one trip of a new-order, before its first lock | Too little |

Loading TPC-C showed another cost. An `INSERT` of 1,024 rows with ten literals each takes about 65 ms, and half of that is in `pg_query`, mostly to encode and decode its protocol buffers.

## A driver's batch under a timeout

A batch runs on the clock of its first statement, so batches had been turned off under any `statement_timeout`. 200 inserts then took 1,825 frames, and now take under 40.
On real processes, psycopg's `executemany` of 2,000 inserts under a timeout took 0.585 s before, and 0.106 after, beside 0.09 with no timeout. That is one run each, of a release build and then a lightly optimised one.

| option | verdict |
|---|---|
| give the batch the sum of its statements' timeouts | A silent shard would hold the first statement for 512 timeouts |
| look at the clock between runs | One costly run could use up the first statement's time |
| **drop the batch after an eighth of the timeout, undo it, and run its statements in turn** | Chosen. It runs on a stack of its own, so that it can be dropped in the middle of a computation |

That eighth still counts against the first statement, as [a blind attempt does](bugs/bx-timeout-of-a-whole-transaction.md). So no timeout comes late, and a first statement that needs over seven eighths of its time can fail.
The abandoned work is wasted too: 400 costly inserts under a timeout of 500 ms took 2.8 s, beside 1.6 with none. The earlier build took 2.0 and 1.5.

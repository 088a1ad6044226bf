# Queues, and what else is sent a statement at a time

The target for a queue is half of PostgreSQL's rate, with no claim over 250 ms, however many jobs have gone before. **It is missed: the rate is about a quarter.**

Each figure is one run of 3 s on 32 quiet cores, with TLS and no LTO, by `bench/statements` or `bench/compare`. Like settings differed by an eighth.
The switches are in the commit "Race the changes to queues and a longer poll, with knobs".

## What each change gains

Batches of ten a second, with 16 workers.

| | enqueue and claim | claim only | the same at the default level |
|---|---|---|---|
| before | 667 | 757 | 1,100 |
| 1. A statement keeps the rows that it has locked, and neither reads nor locks them again | 821 | | 1,203 |
| 2. A scan steps over blocks of tombstones in an extent that has live rows | 671 | | |
| both, and 3. a first statement at the default level skips stale rows | 732 | 836 | 1,240 |
| all, with a first page of half the size (not kept) | 779 | | |
| all, polling for 1 ms and not 0.2 (not kept) | 823 | | |
| all, straight after two million jobs | 576 | | |
| PostgreSQL with two standbys | 3,492 | 3,259 | |

The slowest turn took 42 to 86 ms, but 419 ms after the two million jobs.

- The first takes a lone claim from five trips to three, and a contended one from seven to five. I expected a fifth more claims, and it gives about a tenth.
- The second cannot show in 3 s. With 15,000 tombstones at each shard, looking at them was 47% of the data nodes' time. As raced it still read one leaf in eight. It now reads none, and that has not been timed.
- The third gains no more than the noise.
- The longer poll cost half as much CPU again, and gained nothing on transfers: at 64 clients `interactive` went from 9,029 to 8,401, `orm` from 6,890 to 6,666, and `merchant-interactive` from 457 to 454. PostgreSQL made 16,059, 12,563 and 724.

## Why the queue stays slow

Ten neighbouring jobs and their index entries hash to nearly all of nine shards. So a contended claim makes about 30 requests before its commit, which is then logged twice by eight Raft groups.
That takes 11 ms of CPU, where PostgreSQL takes 2. Release 0.2.0 made 1,500 claims a second, when a data node had one core.

In a profile on a loaded machine, before these changes, the kernel had 38% of the samples, the allocator and the runtime 6% each, and no module of ours 2%.

| not built | why |
|---|---|
| Allot rows beside testing them | It saves one trip to one shard, and needs a new message |
| Trust allotments, and test nothing | A job whose claim was rolled back would be skipped though free |
| Keep a queue's head at one shard | This is what would close the gap. It gives up hashing, which is what spreads a ledger's inserts |

## The other misses

**A point read** takes 100 µs of the servers' CPU at 256 clients, and 172 at 64, polling included. The target is 20. PostgreSQL takes 119 by the same measure, and makes 136,000 a second to our 167,000.
The kernel has 44% of the samples, so it alone is twice the target. No function of ours has 1%.

**In sysbench-tpcc** the kernel has 42%. On a loaded machine the four statements of an order's line each took 0.6 to 1.0 ms, read or write alike. So there is no worst statement to mend, only the cost of a trip.

**An ORM's transfer takes 33 hops at the default level**, and 31 at READ COMMITTED, where its first lock [goes beside](early-statements.md) the trip to the oracle. That was not extended.
If that lock were lost before the timestamp was issued, a rival could commit below the snapshot, and the second lock would show its credit without its debit.
Answering an `UPDATE` of a held row at the coordinator would save four hops, but no message. Neither was modelled.

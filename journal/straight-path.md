# One statement: where its time goes, and which trips can be saved

## The problem

A transaction that is sent a statement at a time made half of PostgreSQL's rate at 64 connections. The plan was a *straight path* inside the statement runner, which would pass over the executor for reads, locks and writes by key.
A throwaway version, which also skipped most checks, had saved about 45 µs of a transfer's 740.

## Where the time goes

A client thread that is kept full takes 370 to 410 µs for an `interactive` transfer, 645 for `orm`, and 58 to 65 for a point read, which rises to 105 if each has its own packets.
That is a release build on 32 idle cores, as in [wake-ups](wake-ups.md). The shares below are of a lightly optimised build on a busy machine, so they overstate our own code.

| % of a client thread | `interactive` | point read |
|---|---|---|
| the kernel: sending, with the receiver's wake-up | 18 | 25 |
| the kernel: reading, waiting and the rest | 9 | 6 |
| links to other nodes, with their TLS, and batches for the oracle | 12 | 13 |
| the client's TLS | 4 | 3 |
| the protocol: waiting for a batch, Bind, Describe, Execute, Sync, cancels and timeouts | 23 | 20 |
| the session and the runner: snapshot, plan and admission | 8 | 15 |
| **the executor, which is all that a straight path could pass over** | 9 | 7 |
| the transaction: dealing changes to shards | 9 | 2 |
| BEGIN and COMMIT | 6 | 5 |
| *across those:* copying memory; the allocator | 5; 2 | |

No function of ours has 2%. The coordinator does about two fifths of the servers' work, so the executor is under 4% of that, and a second path would still have to build the change, check it and follow its answer.
And at 64 connections the client threads are not the limit: five of them make as many transfers as twelve. [The data nodes' first threads are](wake-ups.md#what-stands-in-the-way).

**So there is no second path.** It would save about 2% of the servers' CPU and no wait, and every later rule of the executor would have to be added to it. It was not built, so that figure is a bound from the profile.

### The roofline

| | today | the least | why |
|---|---|---|---|
| a client thread's CPU for a transfer | 390 µs | about 120 | five requests of the client's at 10 to 16 µs each, and as many to other nodes |
| a trip to a shard, at 64 connections | 510 µs | about 50 | two polled hops, and the work |
| hops of a transfer | 25 | 21 | with one durable round. PostgreSQL has 12 |

## Allocations

A request for one shard no longer builds a tree and three lists to deal its one row, and a transaction's progress, which each statement copies three times, lies in place.
`costs.rs` now counts 289 allocations for a transfer. It counted 312 to 351 before, and moves with the frames, so the gain is between 7 and 18%. The allocator is 2% of the profile, so I stopped there.

`costs.rs` also bounds one more statement in an open block, at all nodes together. Most of the bytes are boxed futures, so this is the bound on their size.

| | allocations | bytes |
|---|---|---|
| a read by key | 21 | 18,500 |
| an insert | 32 | 21,400 |
| an update by key | 34 | 21,600 |
| `FOR UPDATE` by key, at READ COMMITTED | 57 | 30,400 |

## Reads that their shards vouch for

What a statement can save is round trips. At the default level, a read must be shown to be no older than [its statement's arrival](stale-reads.md), or than [the transaction's locks](default-level.md).
For a few keys behind an arrival, the shard already said whether its newest row was the snapshot's, and a timestamp that was fetched meanwhile proved its lease. The model allows that for any read (`RunAtNewest`). Two more kinds now do it.

**A page of a scan** (`ScanNewest`). The walk notes whether it passed a version that the snapshot does not show, and the shard looks for prepared changes among the same keys. Before, a second request walked the range again, on another thread and through RocksDB.

**A read by key behind a lock.** It took a timestamp, then read at that while other requests checked the earlier reads and the locks.

| in the simulator | hops, before | after | messages, before | after |
|---|---|---|---|---|
| sysbench's `oltp_read_write`, by the first change | 108 | 100 | 78 | 69 |
| TPC-C's new-order at the default level, by the second | 256 | 213 | 120 | 75 |
| BEGIN, an update, a read, COMMIT, by the second | 25 | 21 | | |

Real sysbench with 8 threads ran side by side on builds from before and after the first change, on a busy machine. The data nodes' CPU for a transaction fell from 14.2 to 16.5 ms to 9.6 to 10.6, and the rate rose by 18 to 40%.
The later build also had the new rule for polling, and other work. On idle cores it was not timed cleanly.

The second change has a price. The snapshot used to move at the first read behind a lock, and now moves only when a read or a write meets a newer row. So an earlier read has a little longer in which to change, and fail that move.
Neither of the two simulated workloads fails more often.

### What went wrong

- **A row that had changed and changed back passed for unchanged**, since the shard compared its bytes. The snapshot then stayed behind it, and an update of it got `40001`. A story of payments that queue for one account caught that at once behind a lock.
  Behind an arrival it had been so all along. The shard now goes by versions, as for a page.
- Checking a short range in place, and not on another thread, was written and dropped. Once shards vouch for pages, sysbench leaves almost nothing for that thread.
- Reading TPC-C's statistics showed that a read beside its timestamp counted no round trip. That is fixed.

## The other loads

**TPC-C** has no statement that stands out. Of its forty or so forms, nearly all take one round trip. Seven take two, such as an insert with an index, a join by key, searches through an index, and `LIMIT 1 FOR UPDATE`.
So it is bound by the trip to a shard and by COMMIT, as a transfer is. It was not timed beside PostgreSQL.

**Sysbench** makes 0.27 of PostgreSQL's rate. Each of its four ranges asks all nine shards, since rows are hashed, so a transaction has 36 scans. The shards' threads take 3.3 ms for it, and the client threads 4.7.
One request for all of a node's shards would save part of that, and was not built.

**With a delay between nodes**, a relay held every link, and PostgreSQL's standbys, for 0.45 ms each way. The machine was so busy that a lone trip to a shard took 2.7 ms and not 1, so only the ratios mean anything. Commits took two phases.

| a second | Ledgerline | PostgreSQL | times that |
|---|---|---|---|
| `interactive`, 1 connection | 37; 44 | 140; 154 | 0.28 |
| `interactive`, 16 | 446; 514 | 2,393; 2,025 | 0.22 |
| `orm`, 16 | 341; 282 | 2,033; 1,940 | 0.16 |
| point read, 16 | 3,515; 3,466 | 49,353; 49,989 | 0.07 |

Only PostgreSQL's COMMIT crosses a link, and each of our statements does. With 16 connections, a statement that waits for a timestamp beside its shard took half as long again as one that does not, since a timestamp waits for the batch before it.

## The 11 to 15% that 0.4.1 lost

Still not found. I read every change between the two releases in the links, the router and the shards' writes. A write gained a check of the disks, a test for an introduction, and a decoder that is passed by.
[The runner's additions](statement-runner.md#the-11-to-15-that-041-lost) are as small. I did not build 0.4.0, since runs on the machine at hand differed by far more than the loss.

# What limits one machine

## The problem

`idempotent` made 80,000 transfers a second on 32 cores, of which ten were idle. The target is 260,000.

Unless it says otherwise, each figure is one run on a quiet machine, with thin LTO, TLS, 4 million accounts and an audit each second. It covers four seconds, after the clients have logged in and run for two.
Runs of like settings differed by up to a tenth. The script and its knobs are in the commit "Race the numbers of threads and clients, with knobs". It checks no answers.

## No one thing is full

| clients | thousands a second | p99, ms | servers, µs each | pgbench, µs each |
|---|---|---|---|---|
| 1,024 | 79 | 23 | 219 | 62 |
| 2,048 | 91 | 38 | 184 | 69 |
| 4,096 | 103 | 64 | 153 | 75 |

I expected a saturated thread, and then the disk. It is neither. With 2,048 clients the busiest thread of each kind was 53 to 69% busy, a sync took 0.6 ms, and folders in memory gained 8 to 15%.
Of a transfer's 20 ms, 6.4 went on the prepare, 3 on the decision, 5 on crossing to the commit queue and back, and 5.4 in pgbench and the sockets.

A transfer meets some twenty turns of busy threads, and each hands on its work only as it ends. More clients make longer turns, so latency grows almost as fast as they do.

The CPU goes on cache misses. A chain of dependent loads took 140 ns each within 4 MB, and 390 ns within 256 MB, on a loaded machine of the same kind. So nothing outlasts the wait between two steps of a commit.
At 130 to 165 µs for the servers and 46 to 64 for pgbench, 32 full cores would make 140,000 to 180,000. The target needs 77 µs beside pgbench's 46.

## What each change gains

With 2,048 clients. At depth 16 there are 256.

| change | before | after |
|---|---|---|
| **Prefetching**: a frame's rows, an applied entry's rows, and participants | cores 66 µs; at depth 16, 43 | 60; 38 |
| the same for transactions that cross threads, and for a connection's state | commit queues 14, client threads 45 | 12, 43 |
| **A lone transaction waits for an older commit**, and age is a fresh timestamp | 0.9% went a statement at a time; p99 at depth 16 was 78 ms | 0.1%; 49 ms |
| those three, which one pair of runs measured | 95,000; at depth 16, 195,000 | 101,000; 211,000 |

An extent's search now starts where evenly spread keys would be. That was not timed alone.

## Where it stands

Two more changes aim at the long turns: a busy group may have several entries of 8 KiB on their way, and transactions cross threads 32 at a time. **Neither has been timed alone.**
The crossings fell from about 5 ms to 2.5, but other work landed between those builds, and pgbench went from 12 threads to 8, which itself saves it 14 µs. The prepare did not get shorter.

These are the medians and ranges of six runs in turn.

| | thousands a second | p99, ms | servers, µs | at depth 16 |
|---|---|---|---|---|
| four cores to a data node, eight client threads | 114 (95 to 118) | 31 to 45 | 157 | 224 (220 to 227) |
| **three and twelve**, now the defaults here | 117 (107 to 119) | 33 to 41 | 153 | 231 (222 to 238) |

So the new thread counts gain no more than runs differ by. Between them PostgreSQL with two standbys and 64 clients made 23,700 (19,600 to 24,500), so this is five times that, and the target was ten.

## What gained little or nothing

These are on the build before, where the defaults made 91,000.

| tried | thousands a second | servers, µs |
|---|---|---|
| two cores to a data node | 93 | 166 |
| and twelve client threads | 92 | 188 |
| one entry in flight, no polling and no pacer | 95 | 165 |
| and a commit queue that admits once a millisecond | 90 | 167 |
| two cores, three commit queues, one entry in flight, no polling and no pacer | 96 | 151 |
| and huge pages, although they take that 390 ns to 175 | 88 | 171 |

## The whole machine, sampled

Shortly after 0.4.0, `perf record -a` for 3 s of the same load with 2,048 clients. CPU is in µs for each transfer, from the threads' own accounts, in one run each.

| | `idempotent` | `function`, before its templates | `wallet` |
|---|---|---|---|
| thousands a second | 94; 105 without perf | 70 | 51 |
| client threads | 54, of which the kernel 19 | 134 | 154 |
| commit queues | 19 | 19 | 39 |
| shards' cores | 58, of which the kernel 3 | 72 | 115 |
| data nodes' links and logs | 20 | 26 | 36 |
| oracles | 13 | 18 | 30 |
| all servers, with the store's threads | 186 | 286 | 395 |
| pgbench | 59 | 66 | 82 |
| the machine's idle share | 25% | 23% | 25% |

For `idempotent` the servers spend about 40 µs in the kernel, on sockets, wake-ups and syncs. That is two thirds of the target of 60, before any work of ours.
And at ten times PostgreSQL, pgbench alone would take 13 of the 32 cores.

No function of ours has 1% of the machine. `memmove` has 2.5%, over all threads. On a core the largest are each the first to touch something: a prepared part as it is finished, a lock, a participant.
So the miss is spread over four visits to three copies of three shards, and mending it takes fewer visits, not faster ones.

| tried | gain |
|---|---|
| huge pages for all of jemalloc, again | 104 and 113 thousand against 105, and 167 and 158 µs against 171. Not kept: that is within the noise, and each arena of an idle node would hold whole 2 MB pages |
| cloning a key in one copy, where `SmallVec` went a byte at a time | up to 3% of a core's samples. Kept, and too small to time |
| noting which changes send rows back as they are sent, and not when the answer comes | 5% of a commit queue's samples. The same |

## Not built

- **Merging different clients' transactions into one group** would share participants. But one refusal would fail them all, and the stream of changes would show them as one transaction.
- **A profile-guided build** needs a second build and a training run, so it cannot be the ordinary one. conda-forge's `llvm-tools` 22 has an `llvm-profdata` of the compiler's version. It was not timed.
- **Leaving the old row out of the log** would have followers read, and reads are what miss the cache.
- Lazy followers, a columnar batch and io_uring were not tried.

# Where the time goes, at full size

There are two sets of runs: one before the speed work of 0.5.0, and [one with commits carried by default](#again-with-commits-carried-by-default).

## The questions that needed many machines

1. **At 150,000 transfers a second on 64 data machines and 8 coordinators, which step and which machines make the p99, and what are the machines doing meanwhile?**
   On one machine a packet costs a few microseconds and no node is starved by its host, so only the target's own shape can say.
2. **What gives out first when that cluster is pushed past its target?** The same machines, in a closed loop, with each style of transfer.

## The method

One cluster on 2027-01-10: 64 data machines of 2 cores, 8 coordinators of 8, 3 oracles of 2 and 8 load machines of 4, in three zones, with TLS. Of 40 million accounts, 1% take 30% of the transfers.
The build is "Bring back the work on the fleet's tail, and time each step of a commit", optimized but without LTO, and before any other speed work of 0.5.0.
The machines are virtual, and their traffic goes through tunnels that use their own cores. **This set was a bad one:** the median coordinator lost 11% to 23% of its time to its host, and the worst up to 36%.

`bench/fleet report` gave every figure. The steps are from one commit in 64, timed at its coordinator. The machines' time is from `/proc`. Each row is one run, and every run is here.

## The table: `idempotent` at 150,000 a second

This is the plain run: 100 s, 12,288 connections taken in turn, and an audit each minute.

| | limit | measured: typical, and slowest 1% | the slowest 1% at the median machine; at nine tenths; at the last |
|---|---|---|---|
| **a whole transfer** | **9 ms** on an idle network; 27 ms on this one under load | **55 ms; 11,534** | by load machine: 2,408; 12,517; 12,517. The best had 455 |
| one shard's promise, with the wait for a round | 4 ms | 18; 67 | by leader: 62; 76; 210 |
| all of a transfer's promises | 4 ms | 22; 83 | by coordinator: 79; 99; 99 |
| the decision | 3 ms | 12; 100 | 98; 111; 111 |
| both together | 7 ms | 36; 149 | 151; 170; 170 |
| the client's hops, and its wait for a connection | 2 ms | about 19, by difference; all the rest | |
| a bare round trip beside the load | 2 ms | 5.9; 22 | |

| | limit | half of the shards had finished | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **the first audit**, ms | about 70 | 615 | 620 | 638 | 18 |
| **the second** | | 328 | 332 | 346 | 14 |

**How the limits were counted.** A transfer takes nine one-way hops and two syncs in sequence. The least round trip here is 2 ms, and a sync takes under 0.5 ms, which is left out. So the limit is four and a half round trips:
9 ms, or 27 at the 5.9 ms that a bare one took beside the load. For the audit, a machine scans 625,000 rows at 0.1 µs each, which is what a bare scan of the store costs, and needs three round trips.

So **the typical transfer is six times its limit, or twice what this network allows under load, and the target of 50 ms at p99 is missed by far.** The audit is five to nine times its limit, and a hundredth of its minute.

| share of a machine's cores, at the median machine | coordinator | data node | oracle |
|---|---|---|---|
| computing: the node in user mode | 16% | 15% | 10% |
| the node in the kernel, for sockets and the log | 6% | 7% | 7% |
| sending: the tunnel and interrupts | 14% | 23% | 32% |
| idle, waiting for the disk | 0 | 7% | 5% |
| idle, waiting for packets or for the next round | 48% | 38% | 37% |
| taken by the host | 23% (35% at the worst) | 7% (20% at nine tenths, and 41% at the worst) | 5% (44% at the worst) |
| the busiest thread: running, and waiting for a core | the commit queue: 51%, 8% | 32%, 11% | 33%, 21% |
| packets a second: sent, received | 35,900; 35,700 | 2,300; 2,300 | 6,100; 5,500 at the busiest |

**The machines mostly waited.** None was near its limit of CPU or disk, and the tunnels cost the data nodes and oracles more than the database did.

## Why the last were last

- **The slowest transfers waited for a connection.** A load machine has 1,536, so at 18,750 a second it falls behind once its mean latency passes 82 ms. Those of the starved coordinators did, and never caught up.
- **Slowness feeds itself at a coordinator.** It needs 18,750 packets each way for its clients, and about 6,500 for its shards and oracles. It had 10,000 more each way: bare acknowledgements, which TCP sends when a reply takes over 40 ms,
  or a connection rests that long. They slow the tunnel, which makes more replies late.
- **The decision's tail was the primary's machine.** One oracle lost 44% of its time, and every coordinator's p99 for a decision was near 100 ms. In the pooled run no oracle lost over 6%, and that p99 was 31 at the median coordinator.
- **One leader in twenty was a slower machine.** The p99 of a promise was 62 ms at the median leader and 131 to 210 at the worst three. Stragglers gave up their leads, and other machines then became the stragglers.
- **The audit has no long tail.** All 75 shards finish within 25 ms of each other, so its time is spent before their answers are taken in. Whether that is at the shards or in the coordinator's turn was not measured.

## Past the target

| style | load | commits/s | p50, p99 ms | all promises | the decision | a bare round trip |
|---|---|---|---|---|---|---|
| `idempotent` | 8,000/s for 15 s | all | 26, 94 | 11, 40 | 10, 37 | 6, 19 |
| | 150,000/s for 100 s, 8,192 connections | 146,284 | 65, 18,874 | 18, 60 | 12, 71 | 5, 17 |
| | the same with 12,288: the table above | 147,638 | 55, 11,534 | 22, 83 | 12, 100 | 6, 22 |
| | 150,000/s for 40 s, pooled, and each load machine uses every coordinator | all | **37, 132** | 18, 59 | 12, 42 | 12, 94 |
| | 16,384 clients for 20 s | **248,785** | 58, 179 | 21, 69 | 21, 105 | 11, 43 |
| `ledger` | 12,288 clients for 20 s | 112,783 | 99, 303 | 24, 116 | 18, 45 | 9, 26 |
| `interactive` | 8,192 clients for 20 s | **32,657** | 223, 643 | | | 13, 26 |

Every audit was exact. At the end all 40 million accounts agreed with the ledger, which held exactly the 49,188,207 postings that had been acknowledged.
Two more runs never began, and a third lacked one load machine, because the start time had passed before the clients were ready.

**Even at a twentieth of the target, the p99 was 94 ms** on these machines. So they cannot show whether 50 can be met.

## What it says to work on

1. **Fewer hops through a coordinator.** Each costs about 3 ms at the median here, and all of them share that machine's slow spells. A commit that needs one round at the shards, and no Raft round there, is worth more than any CPU.
2. **The wait for a round** is 6 ms of the typical 18 for a promise. It buys fewer packets at the data nodes, but they are not the ones that are short of packets.
3. **Clients must be able to leave a starved coordinator.** Spreading each load machine over all of them cut the p99 from seconds to 132 ms, together with pooling.
4. **A starved primary must give up its lead**, as a data node does.
5. **`interactive` is bound by packets**: five round trips to its client and 25 hops in all give a fifth of the target.

## Why the balancer splits 11 shards

It has done so on every such cluster, 3 s after the load. The guess was [reports of different ages](sizes-of-different-ages.md), and that was not the whole cause. The zones have 22, 21 and 21 data nodes, and each holds one replica of all 64 shards.
So `init` gives some nodes four replicas and some two, as its own table shows, and a third above the mean is past the balancer's tolerance. The shards are even, but the nodes are not, and only splitting can level them.
This follows from the layout and the log. It was not tried with 63 or 66 nodes.

## Again, with commits carried by default

The same shape, but for oracles of 4 cores, on `24dcad61` without LTO. [The questions](fleet-race.md#the-questions-for-the-finished-changes) were written first. Each row is one run, and every run is here.

**This was the worst set of machines yet.** The median coordinator lost 42% of its time to its host, and a bare round trip from one took 35 ms, and 131 at p99. So these runs show that the books survive, and little about speed.
They cannot show whether the new code is faster or slower on a fleet than the old.

### The table: `idempotent`, with 150,000 a second offered

100 s, with 12,288 connections taken in turn. It carried **117,319 a second**.

| | limit | measured: typical, and slowest 1% | the slowest 1% at the median machine; at nine tenths; at the last |
|---|---|---|---|
| **a whole transfer** | **7 ms** on an idle network; 124 ms on this one under load | **6,455 ms; 62,915**, nearly all of it backlog | by load machine: 20,000; 67,109; 67,109. The three that kept up had 187, 200 and 537 |
| one shard's promise, with the wait for a round | 2 ms | 27; 122 | by leader: 110; 153; 423 |
| all of a transfer's promises | 2 ms | 36; 152 | by coordinator: 150; 182; 182 |
| the decision | 3 ms | 15; 104 | 83; 138; 138 |
| both together | 5 ms | 54; 225 | 202; 280; 280 |
| a bare round trip beside the load, from the coordinator that lost the most | 2 ms | 35; 131 | |

The limit is three and a half round trips, since a carried transfer has seven hops.

| | limit | half of the shards had finished | nine tenths | the last | the long tail |
|---|---|---|---|---|---|
| **the first audit**, ms | about 70 | 933 | 941 | 1,090 | 149 |
| **the second** | | 889 | 900 | 941 | 41 |

| share of a machine's cores, at the median machine | coordinator | data node | oracle |
|---|---|---|---|
| computing: the node in user mode | 20% | 24% | 10% |
| the node in the kernel | 7% | 10% | 12% |
| sending: the tunnel and interrupts | 12% | 22% | 16% |
| idle, waiting for the disk | 0 | 5% | 5% |
| idle, waiting for packets or for the next round | 31% | 28% | 44% |
| taken by the host | **42%** (51% at the worst) | 10% (33% at nine tenths, and 54% at the worst) | 10% |
| packets a second: sent, received | 36,100; 21,000 | 1,900; 1,800 | 5,900; 5,400 at the busiest |

The kernel's counts add up to more than the whole for a coordinator, and each is the median by itself.

**The last were last because their coordinator's host was starving it.** Five load machines fell behind, each with its own coordinator, and never caught up. With 1,536 connections each, a mean of 82 ms is all that they can bear.

| in a closed loop of 12,288 clients, for 20 s | commits/s | p50, p99 ms | all promises | the decision | a bare round trip |
|---|---|---|---|---|---|
| `idempotent` | 123,393 | 88, 260 | 40, 142 | 24, 89 | 30, 94 |
| `ledger-cached` | 107,422 | 91, 414 | 50, 344 | 19, 92 | 29, 75 |
| `ledger` | 100,751 | 98, 426 | 40, 272 | 15, 74 | 24, 59 |

These three were too short to hold an audit. `ledger` now makes 0.82 of `idempotent`, where it made 0.45 on the first set, with other counts of clients.

### Faults at the full rate

150,000 a second were offered for 150 s, with every load machine using every coordinator, and with a feed and a backup following. The cluster carried 122,239, so there was a backlog before the first fault, and **the time to clear one could not be measured**.

| from second | fault | longest gap in commits, ms | longest read, ms |
|---|---|---|---|
| 0 | none | 89 | 559 |
| 20 | a coordinator loses power, for 12 s | 1 | 474 |
| 45 | the primary loses power, for 8 s | **416** | 671 |
| 70 | a data node loses power, for 8 s | 1 | 588 |
| 100 | every process of one zone is killed, for good: an oracle, 21 data nodes and 2 coordinators | 87 | 712 |

The primary's gap is over the 300 ms that is promised after a crash, on a network whose bare round trip had a p99 of 153 ms.

The backup was sound, with 64,902,947 changes. **The feed did not keep up.** After six minutes its slot had confirmed roughly the first 76 s, and did not move between two looks 4 s apart. Its thread used 0.64 of a core during the run.
It was stopped there, so its copy was never compared, though every transaction that it did deliver was a whole posting. Whether it was only slow, or had stalled, is not traced.

Every audit was exact. At the end all 40 million accounts agreed with the ledger, which held exactly the 41,915,896 postings that had been acknowledged.

### What stands in the way

1. **Coordinators of 8 cores have lost a quarter to a half of their time on three sets of machines running.** A transfer crosses one six times. More and smaller coordinators might be placed better, and were not tried.
2. **A coordinator's client threads take about 100 µs for a transfer there**, against 43 on one machine, since each wake-up serves one client.
3. **One feed is one thread**, and was far short of the fleet's rate.

# Quillpay on separate machines

These are the runs up to 0.4.0. Later ones are in [the tail](fleet-tail.md) and [faults at full size](fleet-faults.md).

The target is 150,000 transfers a second on 64 data machines, at a p99 of 50 ms. **It is still missed.** A data machine of 2 cores sends 40% fewer packets, and 1,000 simulated nodes now carry 2 million a second.

All real figures are single runs of `bench/fleet`, with an optimized build without LTO, TLS, 40 million accounts and the 1%/30% skew. Every audit was exact; the books were not reconciled afterwards.
The usual shape has 64 data machines of 2 cores, 8 coordinators of 8, 3 oracles of 2, and 8 load machines. They are virtual, their traffic is tunnelled, and **each set of them differed**, so compare only within a table.
In most runs some data machine had about half its time stolen by its host. "Probe" is the p50 and p99 of `stall-probe`, a bare round trip beside the load. A transfer needs four and a half of those, with the slowest of three shards.

## The questions that needed them

1. **What gives out first at 150,000 transfers a second on 64 data machines: a thread, a machine or the network?** On loopback a packet costs a few microseconds, so one machine cannot say.
   A coordinator's fan-out needs all 64 peers, and a data node's load needs all 8 coordinators, so no smaller cluster answers it.
2. **Which way of pacing, relaying and batching gives the lowest p99 there?** Each saves packets and adds waits, and only that network says what a packet is worth. The same shape, with knobs.
3. **Do relays, and proxies before the oracle, win at 256 data machines, and what do those carry?** At 64 relays lost. In the simulator direct links at 256 cost either 58 ms or four times the packets, but it cannot price a relay's own work. 256 is the smallest size at which they should clearly win.
4. **Does what was built meet the targets?** The first shape again, for five minutes, and then with a zone down.
5. **Do 96 cores carry 150,000 a second?** That is the size of the test.
6. **Do a billion accounts load, hold that rate, and get audited in 30 s?** They need the disks of about 64 machines. Those have 4 cores, which `ledger` is allowed too.

## What gave out, in 0.3.0

| load | commits/s | p50, p99 ms | probe | a data machine's CPU; its node's thread |
|---|---|---|---|---|
| idempotent, 75,000/s | all | 40, 148 | 6, 18 | 0.99 cores; 0.31 |
| idempotent, 8,192 clients | 159,165 | 46, 145 | 10, 34 | 1.05; 0.37 |
| ledger, 60,000/s | all | 86, 786 | 6, 23 | 0.98; 0.32 |

No thread was full, and a data machine's cost hardly depended on the rate. The guess was that several threads and shards to a node had multiplied packets. That was wrong for this shape, which has one shard to a node and one commit queue.
The simulator showed the cause: **two frames in three were Raft's**, since each coordinator's frame came alone and got an entry of its own.

| simulated data nodes; offered | before: carried, p99 ms, frames each | after | Raft's frames a second, before and after |
|---|---|---|---|
| 64; 128,000/s | all, 32, 2.44 | all, 34, **1.18** | 202,000; 49,000 |
| 256; 512,000/s | 461,000, 68, 2.64 | all, 42, **1.63** | 752,000; 256,000 |
| 1,000; 2 million/s | 647,000, 206, 7.04 | all, 46, **2.35** | 2,487,000; 1,075,000 |

Each is 100 ms of `./dev sim --packets`, with uniform accounts, and leaves out clients' packets and bare acknowledgements. The map and health take 4,000 frames a second at 1,000 nodes.
"After" is from before rounds began at their usual length, and before elections were quickened.

## Pacing

The commit is "Race the ways of pacing and relaying a fleet's links, with knobs". Each row is 12 s at 150,000/s, with one entry in flight and 3 ms between batches to the oracle.

| | p50, p99, p99.9 ms | probe | a data machine's packets sent, and CPU |
|---|---|---|---|
| rounds of 12 ms, each coordinator by its own clock | 33, 97, 135 | 10, 23 | 3,175; 0.94 |
| the same, with delayed acknowledgements forced on | 30, 70, 99 | 8, 21 | 3,237; 0.94 |
| rounds of 6 ms, by its own clock | 42, 393, 444 | 10, 38 | 4,017; 1.01 |
| rounds of 4 ms through 8 relays | 36, 112, 145 | 10, 75 | 1,936; 0.81 |
| **rounds of 12 ms, by the oracle's clock** | **30, 58, 89** | 7, 16 | 2,254; 0.80 |
| the same with two entries in flight (spoilt) | 65, 393, 436 | 7, 22 | 2,691; 0.87 |
| the old budget, four entries, 1 ms (spoilt) | 82, 717, 791 | 6, 22 | 3,531; 0.98 |

The spoilt runs had a primary whose host stole 40% of its time. It had handed over as slow, and took the lead back after its probation. Their packets stand, but **no clean run compares the old pacing's latency with the new**.
A second series had that run, other lengths and `ledger`. Its latencies were lost: the machines were given back before it was seen that those files had not come.
What is left of it gives each step's share of a data machine's packets: 3,925 as it was; 2,820 with one entry in flight, 12 ms between frames and delayed acknowledgements; 2,313 with common rounds as well. The acknowledgements were worth 5%, and were left out.

The race had fixed lengths. The feedback that chooses one, and the quicker turns for draws, were never timed alone. Raising a budget steadily and cutting it, as TCP does, was not built: coordinators would never agree on a length.

## Relays and proxies

256 data machines, 32 coordinators, oracles of 8 cores, the race's build, 8 s each. A proxy is only a relay on the way to the oracles, so no protocol changed.

| | at 600,000/s: p50, p99 ms; the median coordinator's p99 | probe | from 65,536 clients: commits/s, p50, p99 | probe |
|---|---|---|---|---|
| direct, rounds of 20 ms | 930, 9,765; about 1,800. It ran first, cold | 14, 23 | 727,909, 78, 266 | 14, 30 |
| 32 groups of 8, rounds of 12 ms | 46, 2,654; about 120. Again, with a starved primary: 1,045, 2,966 | 12, 23 | 700,964, 84, 240 | 24, 41 |
| 16 groups of 16 | 154, 2,736; about 340 | 11, 19 | | |
| 32 groups, and 8 proxies | 60, 4,014; about 150 | 22, 55 | 837,853, 67, 243 | 17, 42 |

Relays lost at 64, and at 256 the difference is within the noise, though they send fewer packets. At 1,000, direct links in 12 ms rounds would need 83,000 frames a second from each coordinator.
So relays begin past 128 data nodes, and proxies past 32 coordinators. Both thresholds are judgement. Relays are ordinary data nodes, so that there is no further role to deploy.

## What was built, on a third set of machines

| load | commits/s | p50, p99, p99.9 ms | probe |
|---|---|---|---|
| idempotent, 150,000/s for 5 minutes | all; 5 audits, in 0.6 s each | 46, **877**, 1,434. The median second's p99 was 189 | 8, 24 |
| idempotent, 100,000/s | all | 43, 234, 639 | 8, 26 |
| idempotent, 16,384 clients | 241,548 | 56, 249, 811 | 10, 30 |
| ledger, 60,000/s | all | 81, 222, 569 | 7, 22 |
| ledger, 12,288 clients | 99,955 | 115, 259, 729 | 6, 21 |

Four things were seen to make the tail, and none is mended.

- **Starved machines lead.** Four data machines lost 37% to 53% of their time throughout the five minutes. In later runs, sampled every 10 ms, the node's thread on two of them was runnable for up to 2 s on end, and on none was it held up by a lock or the disk.
  Nodes found themselves slow 11 times, but the margin of 20 ms is too wide for this target, and their neighbours then lead double.
- **The balancer split 11 even shards** while the accounts were loading. See [sizes of different ages](sizes-of-different-ages.md).
- **Past 40 ms, TCP acknowledges each request by itself.** A coordinator then sends 38,000 packets a second and not 28,000, which keeps it slow.
- **The first 20 s had a backlog**, which alone accounts for much of the p99.

Then a zone was killed at 150,000/s, with the primary and two coordinators. Commits stopped for 970 ms, and three audits were exact. The run was flawed: it began with a backlog, and two load machines knew only their own, dead, coordinators.
Of the other six, two were back at their earlier p99 within 11 s, two drained over 30 s, and two never caught up. `--roam` came of that.

## Fewer cores, and a billion accounts

94 cores were 14 data machines and 8 coordinators of 4, and 3 oracles of 2. That is too few data nodes for rounds. They made 119,640 a second from 8,192 clients, at p50 57 ms and p99 208, with a probe of 7, 26.
At 75,000/s the best coordinator's p99 was 122 ms. One data machine lost half its time.

A billion accounts went onto 64 data machines of 4 cores in 265 s, and one that was looked at then held 2.6 GB. Each run took 30 s.

| load | commits/s | p50, p99, p99.9 ms | audit | probe |
|---|---|---|---|---|
| ledger, 10,240 clients, straight after loading | 89,034 | 99, 371, 2,638 | 13 s at most | 8, 22 |
| idempotent, 100,000/s | all | 37, 90, 130 | 2.3 s | 8, 18 |
| idempotent, 150,000/s | all | 35, 360, 639. Seven coordinators' p99 was from 64 to 81, and the eighth lost a quarter of its time | 1.5 s | 8, 17 |
| the same with `--roam`, and a zone killed after 5 s | all | a gap of 1.0 s. The backlog peaked at 4.5 s, and took 25 s to clear | 2.0 s | 9, 18 |

Here **more shards did multiply packets**: a data machine sent 6,400 a second, where those of 2 cores sent 2,400. Each led two shards from the start, and the oracles logged 71 more splits.
Next to try: one shard to a node in a wide cluster, or starting all of a node's entries together.

## What would limit 10,000 machines

This is arithmetic. The map refuses more than 4,096 nodes and 8,192 shards. Before that:

- **A relay's group grows with the cluster**, since there are always 32. The busiest data node handles 11,000 frames a second at 256 nodes and 24,000 at 1,000, which is already more than one of these small machines managed. Past that, relays need a second tier, or machines of their own.
- **The primary handles each coordinator's batch**, 37,000 a second at 1,000 nodes, in 32,000 frames. Its thread took 0.36 of a core at 64 machines, so it would not stay under half a core there. Proxies would have to merge batches, and not only frames.
- **Some machine is always slow.** A transfer meets three leaders, so once one in 300 is starved, that one sets the p99.

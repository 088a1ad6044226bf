# Evening out a cluster that wants few shards

The usual balancer has thousands of small shards and only moves them. Here each shard that a node leads
thins its batches (`packets.md`), so a node starts with one, and there is nothing small to move. Nor are
there merges, so every split is for ever. But a split copies its heir to any nodes for the cost of a move.

## Options

- **Many shards from the start.** Evenness within 15% needs about seven to a node, always. Not built.
- **Keep the founding ring**, and shift boundaries round it. It bounds neighbours at four, but a doubling
  must also move a follower of every old shard, and it cannot even out work and data separately. Not built.
- **Pairwise steps**, which were kept. The node furthest from its share deals with one at the other
  extreme: a change of leader if that fits the gap, else a move, else a split. Work is evened first, by
  leaders, and then data, by followers alone, so the second cannot undo the first. The heirs of a wave
  stand in a ring of their own, which makes a doubling exact.

A lone newcomer could take a ninth from each of eight nodes, and would then lead eight shards. Instead two
nodes meet in the middle and others help both: as many splits, and nobody leads more than three or four.

## What it costs

From `cargo test -p placement balancer -- --nocapture`, on imagined clusters of one shard to a node.
"Copied" is in nodes' worth of data at the final size. Work and data are the worst node's distance from the mean.

| | waves | splits | moves | copied | work | data | most led | most neighbours |
|---|---|---|---|---|---|---|---|---|
| 8 to 16 | 1 | 8 | 0 | 8.0 | 0% | 0% | 1 | 4 |
| 500 to 1,000 | 1 | 500 | 0 | 500.0 | 0% | 0% | 1 | 4 |
| 8 to 12 | 1 | 8 | 0 | 4.0 | 0% | 0% | 2 | 4 |
| 3 to 24 | 4 | 22 | 2 | 30.8 | 0% | 0% | 2 | 6 |
| 3 to 4 | 2 | 3 | 3 | 1.8 | 0% | 11% | 3 | 3 |
| 8 to 9 | 2 | 9 | 3 | 2.7 | 5% | 11% | 3 | 7 |
| 64 to 65 | 2 | 8 | 4 | 2.3 | 11% | 11% | 3 | 5 |
| 999 to 1,000 | 3 | 16 | 7 | 2.9 | 6% | 10% | 4 | 9 |
| 3 to 64, one at a time | 122 | 175 | 734 | 280.8 | 11% | 11% | 7 | 19 |
| 64 to 63, after the repair | 4 | 11 | 0 | 2.8 | 11% | 11% | 2 | 7 |
| 1,000 to 990, with the repair | 5 | 105 | 32 | 37.0 | 11% | 11% | 3 | 12 |
| 8, one row with a tenth of the work | 3 | 6 | 2 | 1.4 | 10% | 8% | 2 | 6 |
| 8, one row with 70% of it | 6 | 5 | 6 | 1.9 | 462% | 8% | 3 | 6 |

Growing one node at a time is the weak case: 2.8 shards to a node, and up to 19 neighbours. Weighing new
neighbours four times as heavily gave 14, for 5% more moves, in an earlier version. Either test of 1,000 nodes takes under 0.4 s
of CPU for all its waves, and planning is done off the oracle's thread.

## What failed

- **Planning as far as the nodes had time for.** From 3 to 24 nodes, once the large shards were busy
  splitting, empty nodes took halves from nodes that already had the right share: 51 splits. They now wait
  for the next wave if it will offer a richer giver: 22.
- **Trusting the median of ten readings.** On a machine loaded to twice its cores, a real doubling from 3
  to 6 ended with 8 shards. Its log was not kept, so the cause is inferred. The gauge now takes a shard to
  get its slots' share of the requests, unless three readings in four say otherwise.

## Waves, and what survives a failover

Nothing is evened out until the last wave has ended and been measured. That wastes the time of stragglers,
but no plan ever rests on a guess about a split under way, and the leader needs no memory of its plans:
the map holds each step, and a new leader only starts its clocks again. Repairs do not wait for waves.

The map cannot know whether a source has ceded, so it never gives up an established heir by itself. It asks
the source to log a refusal, and waits to hear of that (`abandon-heir-unasked` is the bug).

## In the simulator

About half of the seeds run the balancer with a calm of 0.1 to 0.5 s and nodes lost after 0.3 to 3 s, while data
nodes join, drain and die for good under the other faults. Seeds 0 to 399 held 939 of its splits, 1,680 moves,
328 nodes marked lost and 128 deaths. Each ends by demanding three copies of everything, a map at rest, and
nothing left on a node that a shard has left. That found two bugs:

- A restarted replica heard of a longer log, whose holder then died for good. It showed as catching up, for
  ever, and could not be vouched for.
- A torn log forgot a group of which the store still had keys, so they were never discarded.

A death and then a restart in the same shard needs an operator's `vouch`, by design, and the simulated
operator gives it. If all that survive are empty or half copied, the dead node is brought back instead.

## On real processes

`bench/reshape double` and `bench/reshape lose`, each data node held to one core. The machine's 32 cores
had a load of 60 to 100 from other work, and these runs had idle priority. So **their latencies and ceilings
show nothing**, and are given only because they were measured. `journal/past-benchmarks.md` has both on separate machines.

| | 4 to 8 nodes | 4 to 3, one killed and wiped |
|---|---|---|
| data, and commits/s meanwhile | 0.06 GB, 11,492 | 0.06 GB, 7,793 |
| copying began; three copies of all; at rest | 11 s; 13 s; 13 s | 62 s; 66 s; 91 s |
| shards at the end | 8 | 6 |
| worst node from the mean: work, data | 2.7%, 0.1% | 0.2%, 0.0% |
| retries, failed transfers, wrong audits | 0, 0, 0 of 9 | 0, 0, 0 of 24 |
| p99 ms before, meanwhile, after | 216, 309, 680 | 108, 1,253, 533 |
| ceiling after, against before | 0.59 | 0.62 |

To see whether the split itself was to blame, a cluster that had grown from 4 to 8 was compared with one
founded on 8, unpinned, at 5,000 transfers a second, in two runs each. Its data nodes spent 561 and 580 µs
on a transfer against 514 and 519, and p99 was 57 and 60 ms against 75 and 60.

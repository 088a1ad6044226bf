# A coordinator runs out of cores, and then out of packets

Large clusters now [send in rounds](fleet.md), and only small ones keep this budget.

An eighth of the fleet (8 data nodes, 1 coordinator) carried its 18,750 transfers a second with a p99 of
29 ms at the first try. The whole fleet did not, and the difference is fan-out: with 64 data nodes, a
turn of a coordinator's loop has one message for each peer, so nothing batches.

All figures are for 64 data nodes of 2 cores and 8 coordinators of 8, at 150,000/s offered, in 10 s runs.
The machines differ twofold in speed, so each cell gives the range over the coordinators.

## First: the thread

On the first set of machines the coordinator's one thread was 94 to 98% busy however its links were paced
(p99 from 82 ms to over 2 s), at about 50 µs a transfer, a third of it in the kernel, with a flat profile.

## Then: the packets

The obvious cure is more threads, each with its own links (`1adce71`). On a second set of machines:

| threads | pacing (`e20afee` has all three) | commits/s for each coordinator | best p99 ms |
|---|---|---|---|
| 1 | 20,000 frames/s | 11,733 to 18,639 | 64 |
| 1 | 8,000 frames/s | 12,594 to 18,620 | 88 |
| 1 | one frame in flight to each peer | 13,040 to 18,638 | 61 |
| 2 | 10,000 frames/s each | 9,436 to 18,613 | 78 |
| 2 | none | 7,821 to 15,448 | 2,089 |
| 3 | 5,000 frames/s each | 10,003 to 16,765 | 1,130 |

More threads made it worse. Each thread's batches are thinner, and the network gave out instead.

## What was kept

- **Threads for clients, and one set of links** (`4602263`). A blind transaction is plain data, so the
  threads that speak to clients hand theirs to one thread, which sends them all.
- **A budget of 10,000 frames a second, for links to shards only** (`897348e`). Below the budget nothing
  waits. The starting design says "one or two batches in flight, no timers", and in the table that is as
  good as a budget. It lost because it needs an acknowledgement for every frame, and delays a lone
  message on an idle network. The oracle's link had been paced along with the rest by mistake.
- **One shard to a data node** (`3242d02`), and one entry in flight for each (`store-writes.md`).

These went in together, so their shares are not known. With all of them, on the same machines:

| budget, frames/s | p50 ms | p99 ms |
|---|---|---|
| 20,000 | 25 to 44 | 46 to 71 |
| 10,000 | 26 to 34 | 41 to 51, and one at 270 |
| 7,000 (a later run, in which 10,000 gave 53 to 59) | 29 to 33 | 54 to 58 |

The first two rows leave out one coordinator whose host was stealing 24% of its time; it was replaced.

The budget is a constant fitted to this network. On a faster one it costs at most 0.1 ms for each busy
peer, twice in a commit. Interactive transactions still use each thread's own links.

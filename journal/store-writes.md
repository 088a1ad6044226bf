# A data node's time goes on cache misses in the memtable

## How we knew

With fused steps, one machine stopped at about 30,000 transfers a second with half its cores idle.

The first guess was fsync: many nodes share one file system's journal, and the log's files are not
written in advance. Putting every folder on a RAM disk changed nothing (16,056/s against 15,424 on a busy
machine; 35,179 against 38,192 on a quiet one). `perf` then showed that 45% of a data node's thread was
RocksDB's skip-list insertion: a dozen dependent cache misses for each key, 4 µs on these virtual
machines, and twelve keys for each transfer on each of three replicas.

## What was kept

**Prepared parts are saved ten times a second, not as they are applied** (`d1be331`). Half of those
twelve keys were a part put and then deleted within milliseconds. Since replicas apply blindly, applying
a command twice does no harm, so the store may run ahead of its mark. No gain showed in the rate (20,885
before, 20,550 after, on a busy machine); the skip list's share of the profile stayed near half, as the
keys that remain are the scattered ones.

**RocksDB is fed by a thread of its own** (`d1d3968`). The node's thread fills a 64 KiB hash table,
which reads look through; another thread sorts and inserts it. With 8 data nodes and 1,536 clients:
34,074/s before, 44,749 after, one run each. It also takes the insertion out of a commit's latency.

**One entry in flight for each group** (`8194fc4`). The next gathers meanwhile. With 8 data nodes, CPU
for each transfer fell from 463 µs to 409 and p99 from 88 ms to 67. With 3 it was a small loss.

## What lost (`3df0626`)

Three data nodes and two coordinators on each of four 8-core machines; transfers a second:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| as it was | 18,142 | 21,176 | 25,561 | 28,487 |
| huge pages | 18,635 | 21,485 | 26,240 | 29,566 |
| and memory never given back | 19,839 | 22,641 | 27,037 | 30,521 |
| huge pages, and 8 MiB write buffers | 20,822 | 22,239 | 26,305 | 30,945 |
| huge pages, and a 500 µs nap before waiting for sockets | 14,523 | 16,700 | 20,209 | 21,399 |

The first two gain 3% and 8%, and would make `--memory` a guess. Small buffers gain 5% over six seconds
and pay later in compaction, which those runs did not reach. Napping saves wake-ups and loses a quarter.

## What is left

The skip list has since gone altogether, and with it the thread that fed it ([the race](store-race.md)).
The other large cost is the kernel's: a transfer crosses a dozen threads, and
takes 3 ms on these machines even with four clients and a RAM disk, which we put down to waking idle cores.

# A feed that is far behind

## The problem

On [the fleet](where-the-time-goes.md#faults-at-the-full-rate), at 122,000 postings a second, a feed confirmed only the first 76 s in six minutes. Its slot did not move between two looks 4 s apart, and its thread used 0.64 of a core.
Nobody knew whether it was slow or had stalled. On one machine it proved to be both. The fleet's own run was not traced, so what follows is the likely account of it.

- **It was slow.** A transfer took 6.2 µs of the feed's thread, so 150,000 a second needed a whole core even here. And the lanes read only some 70 ms ahead at that rate, where a bare round trip on the fleet had a p99 of 153 ms.
- **Once behind the tails, it stalled.** A backlog ended where the tail had started when the reader asked for it. By the time that the reader got there the tail had moved on, so the shard was walked again, perhaps for only a second's changes.
  The stream waits for every walk. No two shards' backlogs end at the same commit, so those walks came *one after another*: each round cost the shards times a walk.

`bench/feed --pause` stops the consumer, and then watches the slot. Little memory makes the tails short, so that 40 s stand for minutes:

```sh
LEDGERLINE_MEMORY=1GiB LEDGERLINE_THREADS=8 bench/feed BINARY --readers feed --style idempotent --rate 25000 --splits 1 --seconds 75 --pause 40 --turns 1
```

| 24 shards, 40 s behind. One run each, at the same time, on a machine with a load of 120 | before | after |
|---|---|---|
| transfers a second that the cluster carried | 19,408 | 18,490 |
| the lag after 12 s; after 50 s | 33 s; 51 s | 2.4 s; not watched further |
| time to catch up | **it had not after 71 s** | **12 s** |
| the slot's longest standstill | 10.3 s | 1.9 s |

With a backup following too, and a data node killed 3 s into the catching up, it took 15 s, and the longest standstill was 3.2 s. Every copy agreed with its source.
"After" has all of the changes below but the scans of history. An earlier run of the old code, at 40,000 a second, stood still for 25 s, and later for 4 s and 7 s.

## One walk for each leader

| option | |
|---|---|
| Walk as far as the resolved timestamp, and not to the tail's start | Not built. Fewer rounds, but each is still a walk of every shard in turn |
| Begin the next walk before the reader needs it | Not built. It hides the wait, but walks for as long as the reader lags, and a walk costs the shard's size |
| Have the tail write what it evicts, as it applies a command | Not built. It puts the disk into the state machine, and a spilled commit has no rows there to write |
| **The leader reads its own tail's older half, as any reader would, and adds that to the backlog** | Chosen. Spills come through the same code. It costs nothing while readers keep up |

A leader has to know that someone still needs that half. The least position that was lately asked for will not do: a reader that keeps up was, a minute ago, behind a busy shard's tail.
So each answer leaves a position, which the next replaces. A reader that slowly falls behind then needs no walk at all.

Three stories count the walks: none for a reader that falls behind, one for each shard for a late one, and one after a failover. Each fails with `drop-a-tails-overflow` planted.

**What is left:** a new leader has no backlog. So each failover, handover or split, while the reader is beyond a follower's tail, stops the stream for one walk.

## A cheaper walk

A walk of 24 shards took about 47 s of CPU for some 4.4 million versions, or 11 µs each. Most of that was one lookup in the history for each version, even a new row's, since the history has no filters.
A plain merge with the history would read an hour of versions for a reader that wants a second's. So a stretch of 4,096 versions is scanned only once 128 lookups have paid for it.
By count, 40,000 lookups become 32, and one pass over the history. **Its gain in time was not measured**: it missed the only release build.

## Reading ahead

The lanes had 8 MiB in all, evenly divided, and counted in decoded changes, which are over twice their size on the wire. Now pages stay as they came, and the window opens to 32 MiB, which is about the same memory.
Half of it goes by how busy each shard has been. A lane asks for all the room that it has, so a slow shard sends larger pages.

In a model of the window (`crates/txn/changes/src/window.rs`), at 150,000 transfers a second with 75, 300 or 1,000 shards 30 ms away, one 200 ms away and one with a tenth of the load, no lane runs dry.
It was not measured over a real delay: this machine's kernel has no `netem`.

## The feed's thread

At 150,000 a second a transfer may take 6.7 µs. About 350 bytes come in and 300 go out. Two passes of AES, two of the kernel and a few copies would take about 0.5 µs, which is the roofline.

| µs for each transfer, side by side at 20,000 a second | before | after |
|---|---|---|
| the feed's thread | 6.2, 6.0, 6.4 | 4.0, 3.8, 3.8 |
| so one feed can carry, in thousands a second | about 160 | about 260 |
| the workload's subscriber, which no longer sets a timer for each message | 2.7, 2.6, 2.7 | 2.5, 2.4, 2.3 |

The changes were built together, so only the old profile tells their shares:

| change | what that code took before |
|---|---|
| An update's old row is not decoded unless it is sent or filtered, and integers are decoded in place | 1.0 µs |
| Integers are printed without `fmt` | 0.7 µs |
| A commit reuses its log's collections and copies no versions; rare awaits are boxed, so the futures that are moved are small | 1.9 µs |
| A change is decoded by hand, and only as it is merged | 1.0 µs |

Decoding on several threads was not built. A catalog belongs to one thread, and there is now room to spare.

## The cost to the main job is still above 5%

Three clusters ran side by side, each at 20,000 transfers a second, so that a crowded machine slowed all alike. These are µs of CPU for each transfer, of the servers, the load and the readers together.

| | first run | second | third |
|---|---|---|---|
| nothing published | 250 | 300 | 273 |
| a publication that nobody reads adds | 8.9 | 24.5 | 10.3 |
| a feed and a following backup add, beyond that | 11.3 | 12.3 | 10.3 |
| of which the feed's thread; the subscriber; the backup's process | 3.4; 2.1; 1.4 | 3.6; 2.3; 1.6 | 4.0; 2.4; 1.6 |
| in all | **8.1%** | **12.3%** | **7.5%** |
| the feed's lag at p99, ms | 336 | 311 | 324 |

A busy cluster needs only 187 µs for a transfer, so 20 µs are 11% of that, and 5% would be 9 µs. **The change log alone takes that much, before anyone reads it**, and the readers take as much again.
The log's cost is in the data nodes' cores, and no function has much of it. It is a fourth row of about 130 bytes, beside about 210 of rows and old versions, which three replicas copy, sort and write.

Flat out, the cost was higher. One run each of 4 s, with 2,048 clients on 29 cores that other tests shared, made 183,446 transfers a second with no reader and 142,866 with both: **22% fewer**.
The feed's lag then had a p99 of 305 ms, and its thread took 3.2 µs. The old code made 129,969 with both, at 365 ms and 4.7 µs, but the servers' CPU for each transfer was no higher, so that difference may be noise.

| idea | why it was not built |
|---|---|
| Take no lock on a log's piece, and do not look for an earlier one | The profile gives those about 1 µs, and they are in the path of every commit |
| Name rows in the log by their rank in the commit, not by key and value | A new stored format, for an estimated 3 µs |
| Write no log if the row versions tell all | They do not tell the order of the statements, which a subscriber's constraints need |

## Wrong guesses

- The first run, with a shorter backlog at 15,000 a second, caught up in 8 s and showed nothing. The reader has to be slow beside the tails' movement.
- A first comparison of profiles blamed the feed for over 10 µs of flushing. One of its two samples had simply held a flush.
- The workload's follower reads nothing while it copies the books for its last comparison. With 40 million accounts that alone could hold a slot still for 4 s. `bench/fleet` now records its rate and lag throughout.

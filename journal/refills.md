# Refills

**The problem.** A wiped node refilled at 32 MiB a second. With 384 shards it never did, and took twice its `--memory`. A pause of two seconds sent it back to the start.

## What changed

| cause | change |
|---|---|
| Every shard sent at once. | Permits: twelve snapshots out of a node and twelve in, and four for one peer. |
| The receiver queued chunks at its throttle. The sender repeated those that waited, and each repeat was charged. | The receiver stores a page at once, and its receipt says how long to hold that place in the window. Nothing queues. |
| One chunk at a time. | A window of four. |
| A shipment was dropped when its follower fell silent or restarted. | The receiver stores a bookmark in each page's batch. The sender keeps its view for a minute, and asks where to go on. |
| A fixed rate. | Additive increase to 400 MiB a second. It halves, as far as 32, after a sync or a round trip of over 20 ms. |
| Each group cached 4 MiB of log. | A thread's groups share sixteen groups' worth. |

**A wrong first try.** Any shipment outlasted silence. But one is often opened in the 200 ms after a follower dies, and it then held the log for a minute. Five stories failed. Now only one that has begun is kept.

With all of those, 384 shards and 600 MiB refilled in 13 s on a busy machine, and the node peaked at 124 MiB. Before, none was done in 300 s, at 2,142 MiB. The changes were not timed one by one.

## The store

With rows of 47 bytes, the store's one flushing thread came next: 2.9 s of processor for 490 MB, which caps a refill at 170 MB a second before any compaction.
A snapshot's rows come in order, so each group now gets files of its own, written on four threads, which RocksDB puts straight at its bottom level. That thread's time fell to 0.9 s.

That alone did not stop the compactions. The tombstone that cleared an empty group overlaps all that follows, and so does a small file at the bottom that spans two groups. Neither is written now.
RocksDB's background threads still took 3.6 s for 580 MB. It rewrote each new bottom file once, as is told below.
A group that had old rows still goes through level 0 until its tombstone is compacted.

## Ten gigabytes: the first run

One run of `bench/refill --gigabytes 10.2 --row-bytes 250 --seconds 10`, beside 20,000 transfers a second. All seven nodes shared 32 cores and one disk, on a noisy host.

| | measured | wanted |
|---|---|---|
| rate | 10,159 MB in 68.6 s, which is 148 MB a second | 200 |
| transfers before the wipe | p50 15 ms, p99 408 ms | |
| transfers meanwhile | p50 49 ms, **p99 9.1 s** | p99 50 ms |

No transfer failed, every audit was exact, and the node peaked at 769 MiB. One poll of `status` said "unavailable".

## What held the transfers up

The load has 512 connections, so it queues without bound once a transfer takes over 26 ms. A p99 of 9 s therefore needs no stall of 9 s. Five things were found, and changed:

| name | cause | change |
|---|---|---|
| read | After a snapshot, the leader read a minute of old log on its serving thread, 4 MiB at a time. Each entry costs a read of its whole batch. | Another thread reads it, two appends at a time. |
| lead | The node got leads back while other snapshots kept its thread busy and its store behind. | It declines them until the last has arrived. |
| bottom | RocksDB rewrote every file that was put at its bottom level, to zero a sequence number. | That is put off by a year. |
| step | Four threads wrote 256 MiB at once, whatever the mean rate, and the log's sync queued behind it. | Each syncs after 2 MiB. |
| band | The throttle sped up until a sync took 20 ms, and a transfer waits for several. | It also yields an eighth after one of 10 ms. |

One cluster of 10.2 GB was refilled four times in this order, as above but on a quiet host. Switches turned the changes off.

| changes | seconds | MB/s | p99 before, ms | p50, p99, p99.9 meanwhile | GB that the machine wrote |
|---|---|---|---|---|---|
| none | 55 | 185 | 25 | 9, **594**, 684 | 37 |
| all five | 34 | 300 | 10 | 8, **33**, 43 | 19 |
| all but read and lead | 42 | 240 | 12 | 8, 57, 110 | 21 |
| all but step and band | 34 | 300 | 10 | 8, 48, 67 | 15 |

Each is one run, and the pairs were not parted. The first came straight after the load, when the senders were still compacting, so it overstates the gain. **The 9.1 s did not recur**, even with no change.
In that run the worst seconds had syncs of up to 290 ms. The receiver's compactions took 35 s of processor there, and were seen running a tenth as often in the others.
Alone, beside one writer of 512 MiB on a busy machine, a sync's p99 was 24 ms, and 15 ms with steps.

**Wrong guesses.** No serving thread was among those most often seen waiting for the disk. Deleting the old folder took under 3 s, and delayed no sync by over 23 ms. The ceiling of 400 MiB a second was not to blame.

**What limits it now.** The receiver's first thread, which takes in every page and its share of the transfers, was busy for about three quarters of the time.
`status` still said "unavailable" in two polls, though no transfer's p99.9 passed 0.7 s. That was not traced.

## Not built

- **Going on from another sender's bookmark.** The copy would join two moments, and be sound only once the log between them was applied. That is a new state for votes and forced recovery to get wrong.
  A sender's crash costs only the shards on their way.
- **Scattering each node's shards over the whole cluster.** A node's shards have four neighbours, so that Raft's messages batch and few triples of failures lose a shard. A wiped node draws on all four, which can send more than it can take.
  A lost node's copies go to nine or ten others. See [large maps](large-maps.md).

## Slow disks, long absences and splits

A later run refilled at 55 MiB a second, on a disk that other programs shared. Three things were changed. Each has a test. Only the first was timed on real nodes.

**The throttle compares delays with their usual length.** Any sync over 10 ms slowed a copy, even where syncs took that long with no copy at all. The delays that remain at the least rate are now taken for usual, up to 25 ms.
The rate falls at 1.5 times those, and halves at twice. In the unit test a disk with syncs of 15 ms went from 32 MiB a second to over 200.
Measuring before the copy begins would be simpler, but a wiped node has no such time.

On real nodes **no gain showed**. `bench/refill --gigabytes 0.8 --row-bytes 250 --rate 4000` ran in turn on twelve cores, without LTO, on a machine whose load average was 50 to 330:

| | MB/s in each run | p99 ms before the wipe | p99 ms meanwhile |
|---|---|---|---|
| before | 81, 80, 58 | 38, 43, 39 | 53, 50, 62 |
| after | 56, 80, 76 | 27, 35, 69 | 118, 64, 50 |

Such a refill lasts ten seconds, with the node's start and the throttle's climb. It says little of a long one, and 200 MiB a second beside a slow disk remains unproven.

**The log that is kept follows the room.** At 128 MiB for each shard, a few minutes' absence cost a whole copy. The bound is now the least of 4 GiB for each shard, the node's rows, an eighth of its spare room, and the entries that a sixteenth of its memory can index.
At a low rate entries are small, so memory is the first bound: a node of 1 GiB keeps 670,000. Once a member has passed the bound, the long log spares it nothing, and is cut to 128 MiB at once.

**A snapshot leaves out the rows that a split has moved.** A parent that was moved just after a split sent its child's rows too, since no compaction had dropped them yet.

The balancer's own plans were counted in its imagined clusters, when one node joins:

| nodes | shards | copied, in copies of all the data | the new node's share | rows sent by two steps |
|---|---|---|---|---|
| 3 | 3 | 1.33 | 0.75 | 8% |
| 3 | 12, or 96 | 0.67 | 0.75 | none |
| 4 | 4 | 1.28 | 0.6 | 12.5% |
| 8 | 8 | 0.91 | 0.33 | 5% |
| 8 | 32 | 0.46 | 0.33 | none |

With one shard to a node, a split writes all three of its child's replicas, and a child may move in the second wave. A node with much data has many shards, so that was left as it is.

## What bounds a refill, and three changes that gained nothing

All of this is beside 4,000 transfers a second, with the senders on tmpfs, and a harness around `bench/refill`. "Busy" is a load average of 30 to 100. "Paused" means that the compilers were, though other tests still ran.
Each figure is one run of the code as it stays, and includes the node's start and the throttle's climb of 3 s.

| receiver's memory | its disk | rows | host | MB/s | p99 ms before; meanwhile |
|---|---|---|---|---|---|
| 12.6 GiB | tmpfs | 2.0 GB, of 250 bytes | paused | 221 | 11; 16 |
| 12.6 GiB | tmpfs | the same | busy | 123 | 16; 30 |
| 12.6 GiB | shared | 1.2 GB, of 47 bytes | busy | 82, and 137 | 131; 106, and 6; 11 |
| 12.6 GiB, with a throttle eight times as bold | shared | the same | busy | 186 | 4; 8 |
| 512 MiB, with that throttle | shared | 0.8 GB, of 47 bytes | busy | 53, and 44 | 16; 22, and 23; 21 |

So the target of 200 MiB a second is met only narrowly, once, with much memory and no real disk. Three bounds were found:

- **With much memory, the throttle.** It yields to any delay of over 10 ms, and a busy host has those with no copy at all. It learns what is usual only at its least rate, which it seldom reaches.
- **With little memory, the flush.** By `strace`, one took 140 ms for about 9 MB of rows. 45 ms went to writing them, and most of the rest to over twenty syncs in turn, since RocksDB takes in each family's files with four or more.
  That also leaves files of about 2 MB: 1,223 of them for 2.2 GB.
- **Next, the one merging thread,** at 3.7 s for 1.15 GB of small rows. Half of that was indexing rows that nobody would read.

Two commits attacked those, and are kept off the main line. "Slow a copy only for delays beyond those from before it began" learns the usual delay while nothing is copied.
"Leave a snapshot's runs unmerged, and flush them in the cache's unused memory" does as it says, which makes flushes up to three times as large. They were timed only together, on a receiver of 512 MiB with the compilers paused. The senders had the new code throughout.

| MB/s, in turn | old receiver | new receiver |
|---|---|---|
| 0.7 GB of rows of 250 bytes, whole | 159, 163 | 162, 153 |
| small rows, from the third second to the seventh, beside a run of CI | 87, 153 | 72, 140 |

The new code left half as many files, took 30 MiB more, and was **no faster**. I had guessed that a flush's fixed cost would bound a small node on any disk, but it does so only while others keep the disk's syncs slow.
What bounds it at 160 was not found. The change to the throttle was never timed where it should gain, which is with much memory on a busy host.

The design that would end both the syncs and the small files is to stream each snapshot into large table files of its own, and take those in once. It was not built.

**Adding a node** was counted once on real processes: a fourth joined three that had 1.2 GB in nine shards. Six shards each moved once, and one was split twice. No row was in two steps.
A child is written to all three of its replicas, so 1,063 MB were copied to give the new node its 894.

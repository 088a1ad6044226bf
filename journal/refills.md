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
RocksDB's background threads still took 3.6 s for 580 MB. It probably rewrites each new bottom file once, but that was not checked.
A group that had old rows still goes through level 0 until its tombstone is compacted.

## Ten gigabytes: a miss

One run of `bench/refill --gigabytes 10.2 --row-bytes 250 --seconds 10`, beside 20,000 transfers a second. All seven nodes shared 32 cores and one disk, on a noisy host.

| | measured | wanted |
|---|---|---|
| rate | 10,159 MB in 68.6 s, which is 148 MB a second | 200 |
| transfers before the wipe | p50 15 ms, p99 408 ms | |
| transfers meanwhile | p50 49 ms, **p99 9.1 s** | p99 50 ms |

No transfer failed, every audit was exact, and the node peaked at 769 MiB. One poll of `status` said "unavailable". The cause of the stall was not found, and the old rate was not run beside it.
The throttle sees syncs and round trips, but not a store's backlog. Until this is understood, `--copy-rate 32MiB` gives the old pace.

## Not built

- **Going on from another sender's bookmark.** The copy would join two moments, and be sound only once the log between them was applied. That is a new state for votes and forced recovery to get wrong.
  A sender's crash costs only the shards on their way.
- **Scattering each node's shards over the whole cluster.** A node's shards have four neighbours, so that Raft's messages batch and few triples of failures lose a shard. A wiped node draws on all four, which can send more than it can take.
  A lost node's copies go to nine or ten others. See [large maps](large-maps.md).

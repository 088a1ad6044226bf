# History goes in compaction, behind three bounds

## The problem

A transfer leaves two old versions and a decision on each of three replicas, and nothing removed them.
Removing them must add nothing to a transfer, must happen on a node that nobody writes to, and must
not repeat what others have got wrong: a decision collected while a row still needed it, a prepare
that arrived after the clean-up had passed, clean-up racing with a split.

## Dropping keys, not deleting them

Logged deletes would keep replicas byte for byte alike. They would also add a key for each that goes, and
a scan to find them, to a node whose largest cost was already its keys (`store-writes.md`). That was not
raced. An old version's key ends with when it was *replaced*, so its key alone says whether it is needed,
and a compaction filter can drop it for nothing.

The price is that the filter ignores snapshots, and its work survives a crash that loses earlier writes.
So a sieve acts only on a *committed* horizon. Whoever leads later has applied that before it serves,
whether its store came back older or was shipped half sifted. And a page checks the horizon after it
is read, as well as before. The simulated store sifts frozen views and flushed states too, at random.

**Quiet nodes.** RocksDB's periodic compaction would rewrite every file whether or not it holds waste, and
a steady walk of the store takes hours a pass once it is large. Instead a thread halves the range of keys
by RocksDB's size estimates into 64 or so stretches, samples each, and compacts the wasteful. A node that
has been quiet for ten seconds also flushes, since nothing unflushed can be compacted.

## Three bounds, not one

With one bound a decision would live as long as a version: five minutes of 150,000 a second. So there is a
*cutoff* for writers, 20 s behind the oldest open transaction, beside the *horizon* for readers. A
replica then knows something that stays true for ever: in its slots, nothing older than its cutoff and
its oldest prepared part is prepared or ever will be. The *mark* is as far as such words cover every slot.

That needs no leader, no map and no saved state, so a stale or deposed reporter, a split and a failover
need no cases of their own. The words therefore go to a reckoner on each oracle node, as waits go to the
deadlock detector, and not on the map's heartbeats: a coordinator's further threads send none anyway. The
starting design had the mark trail the horizon, so that a late prepare is refused. Here the cutoff does that.

Having each participant acknowledge its finish to the home would cost a message for each transfer. What the
mark costs instead is that one shard with no majority keeps every home from forgetting.

Bounds stop at the last change anywhere, so an idle cluster logs nothing and takes no timestamps.

## Dropped tables

A drop inserts a *grave*, an ordinary row, so it needs no protocol of its own. Nodes read the graves
when the catalog's epoch has moved. A prepared addition can now outlive its row, which a new leader used to assert against.

At first graves were never removed, since nobody knows when the last replica has compacted, or how long one may be away. So every
node kept, and after each change of schema read again, one for each table or index ever dropped. Now nobody needs to know.
Once the horizon has passed a drop, each shard that has rows of the table logs a marker of its own, which travels with those rows in
snapshots and splits. Each replica removes its copy of the marker when its own store is rid of them. Leaders report how far they have
done that, the reckoners find the least, as for the mark, and graves up to there are deleted (`shard/src/history/purge.rs`).

Deleting the table's range of keys through the log would be simpler, but the store can clear only a whole space of a group.
Deleting its rows through the log would cost as much as loading them did.

## Imported snapshots

An importer takes a fresh timestamp for its name, and carries its snapshot beside that. Its epoch is
unknown, so it shares no cached tables or plans. The oracle could remember when each epoch began, but
an auditor's few long statements do not need that.

## Measured

All on a 32-core machine that other work kept at a load of 60 to 100, at idle priority. Latencies there mean
little, and CPU for each operation varies by half with how much gets batched.

**On a transfer's path.** Two clusters side by side, each at 18,000 transfers a second for 150 s. Seconds of
CPU on their three data nodes:

| retention | node's thread | compaction | sampling | all threads | on disk |
|---|---|---|---|---|---|
| 10 s | 213 | 20 | 7 | 296 | 1,467 MB |
| 1 hour: only decisions go | 210 | 33 | 3 | 301 | 1,944 MB |

The longest sample has since been cut to a quarter.

**`bench/history`**, with a million accounts, three data nodes and a retention of 10 s. CPU for each operation
as a ratio to a fresh cluster's, and latency in brackets. The target is 1.2.

| | | point read | transfer | audit |
|---|---|---|---|---|
| 150 million versions written | at once | 1.35 (0.88) | 1.06 (1.11) | 1.02 (0.97) |
| | at rest | 1.09 (1.12) | 1.14 (0.96) | 0.99 (0.88) |
| 50 million pinned | at once | 1.36 (1.01) | 1.25 (1.03) | 1.22 (1.09) |
| | after 22 s or more | 0.95 (0.98) | 1.28 (0.80) | 1.33 (1.21) |
| the same, run again | at once | 1.15 (0.95) | 1.51 (1.61) | 1.34 (1.02) |
| | at rest, after 70 s or more | 1.06 (0.98) | 1.00 (1.58) | 1.02 (1.09) |

So the target is met in CPU at rest, and missed just after a burst of 250,000 versions a second. We put that
down to compaction still catching up, whose CPU is charged to a mere 2,000 operations a second, and to files that it
has yet to merge; neither was profiled. The last transfer latency, 119 ms against 77, was taken at a load of
130 and is unexplained. In that run the aged cluster had five shards to the fresh one's four.

While the 150 million were written, the three nodes' folders, logs included, peaked at 2,116 MB in the first
tenth and at 2,251 MB in the whole. The 50 million pinned took 6.2 to 7.3 GB, and 1.1 GB once let go. The old
snapshot was exact in both runs. Its audit takes 10 s where a fresh one takes 0.1, since each row needs a seek.

Both were later run at full size on quiet machines: see `journal/past-benchmarks.md`. There the only figure over 1.2 was
the CPU of a point read just after 100 million versions had been pinned.

## What the benchmark found

- **An audit cost 1.5 to 1.7 times its fresh CPU after 60 million versions**, even at rest. Old versions were not
  at fault, but up to eight uncompacted files that each held the whole table. The sampling thread now counts
  replaced values as waste, and a quiet store tolerates 15% of it among the newest versions: 0.95 times.
- **The old snapshot could not be audited at all** with 50 million versions pinned. A page of 256K rows, each
  needing a seek, outlasted the 8 s that its caller waits, and was asked for again until the statement failed.
  A seek now counts as 64 rows.
- Measuring one cluster before and after was useless on a busy machine: a fresh point read took from 0.25 to
  0.53 ms of CPU. A fresh cluster now takes turns with the aged one.

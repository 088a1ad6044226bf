# One stream of committed changes

## The problem

A change feed and a following backup both need every commit after some timestamp, from all shards, in order. The store has all of that above the horizon, but by row.
Finding what changed in the last 250 ms means walking `Latest`, so a poll would cost the data and not the changes. Coordinators have no disk on which to sort.

## Options

None but the last was built. The figures for the others are estimates, at 100,000 transfers a second and about 300 bytes of old and new rows for each.

| option | why not |
|---|---|
| Read the Raft logs, as PostgreSQL reads its WAL | Logs are cut within seconds. A `Finish` has no rows, so a reader must track prepares. A replica that was refilled, or a child, has no log of the past |
| A replicated index of changes by time, while a hold exists | 30 MB/s more at each of three replicas, and compaction of it. It is a new stored format, which splits, refills and `recover` must each carry. A reader that starts before its hold would still need the walk |
| A tail in memory, and a walk for each page that is behind it | A backlog of B takes B / memory walks of the shard, so an hour's backlog takes hundreds |
| Send changes unsorted, and sort at the reader, as TiCDC does | The reader needs a disk as large as its backlog |
| **A tail in memory, and one walk that is sorted in the leader's own store** | Chosen |

The chosen design logs no change twice. Tails and backlogs are caches, so splits, refills and rollbacks need only drop them.
Its price is one walk of a shard when reading starts and after a split, during which the stream waits.
At first only leaders kept tails, so every failover and every handover cost a walk too. Now a leader that is read logs `KeepTail`, and its followers keep tails of half the size.

## Decisions along the way

- **A cursor is a commit and a key.** With a timestamp alone, a page could not end within a transaction, and one `COPY` would have to fit in memory.
- **A spilled commit is one entry in the tail**, with its spans. Its rows were logged long before it had a timestamp, and there may be gigabytes of them.
- **Pages bear the generation.** The first design checked only each request's cursor against the discarded spans. But a lane that had read ahead before a `recover` would then
  give its discarded half of a transfer as soon as the slow lane moved, before it asked again.
- **Sequences are left out.** Their rows bear no commit time, and keep no history, so a backlog could not give what a tail had. PostgreSQL 15 does not publish them either. A backup reads them afresh.

## Holds

Snapshots are held by what coordinators tell the safe-point services, which forget it in minutes. A slot must outlive every process.
Keeping holds in the cluster map would have sent a new map to every node at each advance. So they are one ordinary row, which data nodes read in their rounds.
To cost nothing while there are none, a new hold starts a catalog epoch, as a dropped table does.

A limit of time alone does not keep a disk from filling: six hours at 100,000 transfers a second is over 200 GB of old versions. So a filling disk also makes holds lapse.

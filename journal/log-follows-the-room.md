# The log that is kept follows the disk's room

## The problem

A run of power cuts filled a small disk with log while a replica stayed away. [Long tails](refills.md#slow-disks-long-absences-and-splits) already went by the spare room, but four things escaped that:

| what | why it mattered |
|---|---|
| Each shard kept 128 MiB, whatever the room. | Twelve shards kept 1.5 GiB. |
| Entries from an earlier boot counted as 64 bytes each. | Each restart allowed as much again. |
| The engine frees a file only once every group has cut past it, and copies a long tail forward after ten purges. | The files were several times the entries, and the copy claimed no room. |
| A purge followed each 32 MiB of writes. | A cluster that its log had made full took no writes, so it stayed full. |

A case on three disks of 1 GiB kills a node and rewrites a table of 20 MB sixty times. Before this change the log took most of each disk, and the cluster then refused writes for good.

## Options

Only the last was built. The others were ruled out by reading raft-engine 0.4.2.

| option | verdict |
|---|---|
| Divide the room among the shards, with no floor | A busy shard gets no more than an idle one. It still counts entries, and not files. |
| A pool that shards draw on by need | It needs the sizes of old entries. The engine knows them, and does not tell. |
| Estimate those by sampling, or by the files' mean | A sample misses rare wide entries. The mean overstates a quiet shard, which then needs a snapshot after a plain restart. |
| Store each group's size with its entries | One more value in every write, and a new stored format. |
| Claim room for the copy, as compactions do | The log would then cost clients their writes, to spare a node that may never return. |
| **Go by the size of the log's files** | Chosen. One figure covers skew, earlier boots and copies, and nothing is stored. |

Each thread compares the files with the free space at every tick. A log of its usual size costs no system call. Past that, there are two steps:

- **Short:** the excess is over half of the spare room. Tails for silent members go, wholly. Keeping even a little would leave a quiet shard's entries in the oldest file.
- **Exhausted:** the files are larger than the free space, so a copy might not fit. A member that answers keeps one cache's worth, and a snapshot whose later entries were cut is given up.

In both, the store is flushed and the log purged every 3 s. A boot's first purge copies at once only if the copy fits.

On a roomy disk the log may now take a third of the spare room, wherever the writes fall. Before, each shard had an equal part of an eighth, in entries.

## What else needs the log

Nothing but Raft. A log is still cut only up to what the store has flushed. Feeds and backups read the store's history. The oracle's carried rows are part of its saved state, and come back in its snapshots.

## Results

Release builds ran the cases in `tests/known-bugs/cases/small_disks.py`, once each, on a busy machine:

| case | before | after |
|---|---|---|
| a node is away while 1.2 GB is logged | the log reached 703 MiB beside a store of 6, and writes got `53100` until the case gave up. The least free was 104 MiB | the log ended at 420 MiB, and the least free was 367. The node was rebuilt, and the sum was right |
| sparse deletes and restarts, with 200 MiB free beside a store of 278 | no disk fell under 185 MiB | |

So the first case shows a cluster that stays full. It did not reproduce the halt, which took restarts as well. The second only confirms [narrow-files](narrow-files.md), and has not been seen to fail, since no build without that was at hand.

**A wrong guess.** The first case at first failed after the change too, with a log of 409 MiB and a store of 235. I had taken a retention of 2 s to keep the store small.
But [old versions are kept for an absent replica](../docs/internals/gc.md#old-versions) as well, for up to `--longest-snapshot`. The case now sets that to 5 s, and still fails without the change.

## What remains

- Those old versions do not give way. They are refused like any rows, so no node halts, but the cluster can be full until the replica returns or is replaced.
- On a short disk every shard gives up its tail, even a quiet one whose few entries could have been copied forward cheaply.
- A member that is past all help still has 128 MiB kept for it in each shard, while there is room. That costs some copying, which was not measured.

# Disks that fill

**The problem.** Shards are kept even, so equal disks fill together. Every data node halted within seconds of the first, and a cluster that is down cannot drop a table.

## When a disk is full

| rule | verdict |
|---|---|
| a percentage | No. A shared or very large disk may have 3% free and want for nothing. |
| a fixed number of bytes | No. One compaction on a large node writes gigabytes before it frees any. |
| **by what the node stores** | Chosen: 512 MiB, a quarter of its rows up to 16 GiB, and 1%. At most a third of the disk. |
| the same, and the recent rate of filling | Not built. Another program's burst would refuse writes. Heartbeats come five times as often near the end instead. |

## Who refuses

A shard knows its own disk soonest, but sees only changes to keys: the catalog's row for a `DROP` looks like any insert. So coordinators refuse, batch by batch, and a long `COPY` stops too.
The word takes about 0.3 s to go from a data node through the map's leader. It is not logged, so it needs no new format.

The first thought was to refuse once any node is full. But a dead node stops no writes, and a full one should not either. So each shard is judged by its best majority.

`DELETE` was assumed to make room. It first takes some, since the old version is written again as history. So it is refused in the last quarter of the reserve, where `DROP` and `TRUNCATE` still work.

## On real disks

Three data nodes, each on a tmpfs, took rows of 1 kB at about 60 MB a second. The retention was 2 s.

| disks | build | outcome |
|---|---|---|
| 1 GiB | before | all three halted at 510 MB |
| 1 GiB | after, two runs | `53100` at 390 and 375 MB. A count, a `DELETE` and a `DROP` worked, and writes resumed 4 s later |
| 400 MiB | after | `53100` at 190 MB, and no node halted. But unflushed rows took all but 4 MB, and the `DROP` had freed nothing after 70 s |

Half of each disk was the log, which keeps its old files for reuse. So a disk should have 1 GiB at least.

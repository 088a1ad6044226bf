# Bytes that a growing store writes

## The problem

In a run of 30 minutes with `--memory 512MiB` and random UUID keys, each replica wrote 7.5 KB for a transfer that takes 0.43 KB. Compaction's processor time doubled meanwhile. The target was 3.5 KB.

## The race

`crates/platform/disk/examples/ledger.rs` writes rows like a wallet's to a store alone, and waits whenever a compaction is due. So its counts hold on a busy machine.
For the race every size was an eighth of that run's: flushes of 1.85 MB, a first level of 32 MiB, files of 8 MiB, 500,000 accounts and 900,000 transfers. The sifter was off, and options were given by a patch that was not kept.
The figure is what compactions of the newest versions wrote in all. Flushes add 0.5 GB. Each line is one run.

| files in level 0 | growth of the levels | other options | GB |
|---|---|---|---|
| 8 | 10 | as it was | 2.9 |
| **24** | 10 | | 1.7 |
| 8 | **4** | | 2.4 |
| 8 | 10 | **Snappy at every level** | 2.0 |
| 24 | 4 | | 1.5 |
| **24** | **4** | **Snappy** | **1.0** |
| 24 | 6 | a first level of 8 MB, and files of 1 MB | 2.1 |
| 24 | 4 | a first level of 8 MB, and files of 2 MB | over 1.9, unfinished |
| 24 | 4 | files cut at each group's tables | over 1.0, unfinished |

The three gains multiply. Level 0 matters most, since each of its compactions rewrites the whole of the next level.

- **A wrong guess:** that a small first level would let tables with rising keys pass through quickly. It adds a level, which costs more than it saves.
- **Cutting files at each table**, with RocksDB's partitioner, wrote about an eighth less over the same stretch. It made seven times as many files with six tables, and would make one for each table of each group at each level. A thousand partitions would run a node out of descriptors.
- **Universal compaction** gave no figure. It has no base level, which the account of the disk needs, and the program never saw it come to rest. It would also need room for a second copy of the store.
- **Flushes stay uncompressed.** Compressing them would save about 0.13 KB a transfer, but they hold the rows that are read most.
- **Zstandard** for the bottom level, and LZ4 above it, should beat Snappy in both bytes and reading. RocksDB is built without them, and they were not tried.

## Old versions

With twelve groups and flushes of 15 MB, a group's history fell below the least size of a segment, a thirty-second of a flush. It was then compacted like rows, which came to about a third of all bytes in the race.
That size is now a 128th. The cost is some 900 small files.

## At full size

| | transfers so far | KB written for each |
|---|---|---|
| the store alone, with the chosen options | 1.75 million | 1.3 |
| | 3.5 million | 2.2 |
| | 5.25 million | 2.6 |
| | 7 million | 1.9 |
| a replica in `bench/ageing`, with its log | up to 1 million | 2.1 to 3.2 in each minute |
| a replica of 0.4.1, in the first run | up to 1.2 million | 4.2 to 7.2 |

The machine was so busy that the cluster fell behind, which makes the log's batches larger and cheaper. By the difference, the log takes about 1.2 KB. So from 1.75 to 7 million transfers a replica would write 3.1 to 3.8 KB, and 3.4 on average, where 0.4.1 wrote 6 to 8. That is a sum of two measurements, and no run of a cluster that long was made.
By arithmetic, each further level adds about 0.4 KB, and a node of 512 MiB has six at a terabyte: some 5 KB in all. A node with 1.5 GiB for its store has a first level eight times as large, and so a level and a half fewer.

## Compactions at once

A node now allows one for every four processors, from two to eight. RocksDB uses more than one only when it is behind. Room is claimed for each, so a disk has no more than one for every 32 GiB. The gain was not measured.

A store that is larger than the free space opens with compactions paused, until its wide files are cut. That closes the case that [narrow-files](narrow-files.md) left open.
Pausing every store as it opened was tried first. Each change of an option makes RocksDB write and sync a file, so that is now done only when needed.

## Old partitions

RocksDB cuts its output so as to skip whole files of the next level. So a closed partition is left alone once it has reached the bottom, if each group's share of it fills files of its own.
The race was run again with eight partitions. With files of 0.5 MB, 158 MB of 269 went untouched through its last quarter. With files of 8 MB, far larger than a group's share of a partition, only 71 MB of 272 did.

## Dropped partitions

The sifter samples the start of each 64th of the store. One partition of thirty, spread over twelve groups, is a 360th in each, so it would mostly go unseen. Its rows would then be deleted 2,048 to a round, with a flush for each.
The sifter now asks the compaction filters which tables are dropped.

A table of 20 million rows was dropped beside 2,000 transfers a second, with a retention of 2 s. `DROP TABLE` took 0.12 s, and after 21 s a store had gone from 896 MB to 107.
The transfers' p99 was 23 to 43 ms before, and 39 to 60 ms during those seconds. None took over 85 ms. That is one run, on twelve cores of a busy machine whose disk all three nodes shared.

A partition of about 2 GB was later dropped on a cluster that had the least priority beside a run of CI. It was already seconds behind, at about 1,000 transfers a second of the 4,000 offered.
`DROP TABLE` took 7 s, the rate later fell to about 50, and most of the space was still taken after a minute. That looks like starvation: restarted in the same way, the cluster made about 130 a second, while a serving thread ran for 0.4 s and waited 21 s for a processor. 100 million rows remain untimed.

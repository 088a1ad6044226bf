# Racing the store: sorted runs over RocksDB's files

## The problem

A fifth of a data node's time went on inserting into RocksDB's skip list, though a thread of its own did it
([before](store-writes.md)). Every transfer writes six keys on each of three replicas.

## The race

    cargo run --release -p disk --example transfers -- FOLDER

That is one node's share of 50,000 transfers a second over 4 million accounts, for 100 s, with its reads and
an audit every 2 s. It runs long enough to flush dozens of times. Figures are µs of processor for each
transfer. The machine was busy, and the same program varied by a quarter, so compare only within a group of rows,
which started side by side. The gain in compacting comes from the settings below as well as from the design.

| | node's thread | inserting or merging | flushing | compacting | audit | in all |
|---|---|---|---|---|---|---|
| RocksDB's write buffer, as it was (`63d7338`) | 9.0 | 15.0 | 2.3 | 10.4 | 5.1 | 41.8 |
| **runs, ingested as files** | 9.0 | 2.8 | 1.4 | 4.5 | 3.5 | **21.2** |
| | | | | | | |
| runs, fed to the write buffer in order with hints (`ca721c3`) | 11.6 | 3.2 | 3.5 | 6.5 | 4.2 | 29.1 |
| `fjall` 3.1, hardly tuned (`1c72693`) | 60.4 | | | 24.2 | 6.1 | 90.7 |
| runs, ingested as files | 9.5 | 3.7 | 1.8 | 6.9 | 4.0 | 25.8 |

`fjall` inserts into its skip list and writes its journal on the caller's thread, and could not keep the
rate. Feeding RocksDB in order is 77 lines shorter than ingesting, since RocksDB then flushes the spaces
atomically itself. But it holds each flush three times over (a peak of 453 MiB against 354), and costs an
eighth more. Ingesting won.

On a real cluster of three data nodes on eight cores, over 90 s of pgbench, the threads that insert or merge
and flush went from 71 µs a transfer to 17. Compaction stayed at 16 to 18, and the node's own thread at 100.

## The design

The node's thread fills a hash table of 128 KiB. Another merges those, four or so at a time, into larger runs
that are both sorted and hashed. A get probes about ten tables, a scan merges them with RocksDB's cursor, and
freezing copies ten pointers. A row that is rewritten before a flush reaches RocksDB once. At a sixth of the
store's memory the runs become one file for each space. RocksDB's C interface cannot ingest into several
column families at once, so renaming a folder is what commits them (`intake.rs`).

## What else was tried

Each against the same program with the other setting, in µs:

| | | kept |
|---|---|---|
| blocks of 16 KiB, not 4 | 2.8 less in all | yes |
| the clock cache, not LRU | 0.7 to 1.0 less on the node's thread | yes |
| 8 fresh files in a compaction, not 4 | 1.5 less compacting, and reads no dearer | yes |
| indexes and filters in blocks, not pinned whole | 1.2 more on the node's thread | yes: pinned, they grow with the data |
| the same in fresh files too | 2.3 more on the node's thread | no |
| universal compaction of the rows | 2.1 less compacting, 0.8 more reading | no: it cannot compact just a range of leftovers |
| RocksDB's row cache | 4.6 more on the node's thread | no |
| huge pages for the block cache | 0.4 less on the node's thread | no |

An audit seeks through `History` for each row that has changed since its snapshot. Looking first for the
version that the newest replaced (`eb60bb7`) made a row that changed often dearer to read than one that changed
once, which the test of flat cost refused. It was taken out, its gain unmeasured. The cluster's run above had it.

## What went wrong

The test against a map found a frozen view losing a row. A file ingested while no snapshot is open gets
sequence number 0, so the next snapshot does too, and RocksDB's compaction takes 0 to mean "no snapshot".
Ingesting now holds a snapshot.

## The log

**A sync costs half as much in a file that has been written before**, because the file system has nothing to
record. The engine reuses files only after 256 MiB, so until then we write zeros 2 MiB ahead. Three writers of
6 KB: a median of 513 to 587 µs and about 150 µs of processor in reserved room, and 273 to 280 and 85 after zeros.

**Purges stalled every write for 0.9 to 1.8 s** while some groups kept their logs for a member that was down:
the engine copies such a tail forward. They now have a thread of their own. The slowest write then took 45 ms,
or 200 to 660 with other programs flooding the disk.

    cargo run --release -p disk --example lagging -- FOLDER

The log's model test at once made the engine panic: it cannot have entries replaced while it copies them.
So a write that reuses an index, as after an election, still waits for a purge under way.

## What is left

Reads are now the largest part, and they are on the node's thread: about 6 µs each, nearly all of it cache
misses in RocksDB's filters, index and block. Two of a transfer's four find nothing. A cache of rows that writes
keep up to date might halve that in a long run, and was not built. Nor was a free miss above a table's last key.

The runs and the cache keep within the store's share, but the allocators keep more: with a share of 304 MiB the
benchmark's whole process peaked at 354 to 436, and at 424 to 449 before. `--memory` leaves room for that.

A write used to block the node's thread when two flushes' worth had gathered. With other programs flooding the
disk, the benchmark twice had a turn of 0.7 to 1 s, probably for that reason; otherwise its slowest took 17 to
85 ms, on cores that it shared. Now the store says that it has no room, and the replicas apply nothing until it has,
so proposals wait and heartbeats go on. A leader that has no room for three seconds resigns. Only a writer that goes
on to three flushes' worth is blocked.

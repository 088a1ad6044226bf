# Rows in memory, and old versions in segments

## The problem

Gets, applying and the store's background work took about 70 µs of a transfer. A get in RocksDB costs microseconds even when its blocks are cached,
every insert seeks an absent key in every file, and old versions were compacted although they expire in the order in which they come.

## Designs that were weighed, and not built

| | why not |
|---|---|
| a flat hash table of rows | it cannot answer for a range or an absent key, so scans and inserts would gain nothing |
| one tree as both cache and write buffer | by estimate 2 µs cheaper. But followers would hold every row, and a view frozen for minutes, as for a snapshot, would need unbounded undo |
| a copy-on-write B-tree | while audits run, most writes would copy a path of inner nodes |
| a pointer from each row to its predecessor | undone spills and replayed log put values in that chain that are no part of history |

Chosen: a write-through cache of key ranges, above runs that write back in bulk ([the design](../docs/internals/store.md)). The cache holds nothing that a crash could lose.
Segments lie beneath the storage traits, since they become durable by the same rename as the rest of a flush. So the simulator does not run them: the test against a map does, with killed processes.

## What each change gains

    cargo run --release -p disk --example transfers -- FOLDER 10 100000 4000000 1500 CACHE_MIB

That is one node's share of 100,000 transfers a second over 4 million accounts, for 10 s with warm-up included, built without LTO, on a busy machine.
Figures are µs for each transfer. Compare only within a pair, which ran side by side. The second pair is the mean of two runs, and the first is one run.

| | serving thread | loads | merging | flushing | compacting | audit | bytes written |
|---|---|---|---|---|---|---|---|
| no cache | 4.8 | | 2.9 | 0.9 | 1.7 | 3.5 | 370 |
| **the cache** | 2.5 | 0.5 | 3.0 | 1.1 | 2.9 | 3.3 | 558 |
| | | | | | | | |
| the cache | 2.9 | 0.5 | 3.8 | 1.1 | 1.2 | 1.8 | 354 |
| **and runs by group, with segments** | 2.8 | 0.5 | 1.0 | 1.2 | 1.1 | 0.14 | 300 |

So short a run has one or two compactions, and its figures for those and for bytes are mostly chance. Runs by group and segments came in one commit, and were not timed apart.
Merging gains from the former: eight runs at a time through a tree of losers, with no index until one is read. The audit gains from the latter, since a recent snapshot now seeks in no file.

On a quiet machine of 32 cores, one run of `bench/compare` (`idempotent`, 40 million accounts, 1,024 clients, 45 s) made 61,767 transfers a second at a p99 of 36 ms.
The slowest of 28 audits took 0.75 s. A transfer wrote 2,067 bytes, and cost 6.1 µs in flushing, 3.0 in merging and 0.9 in sifting. No compaction showed in the run.
Audits, loads and the final reconciliation cost 34. That build had the larger steps below.

## What failed, or is unproven

- **Fetching each leaf whole** before a scan ("Fetch a leaf whole before a scan reads its rows") cost 71 to 80 ns a row against 66 to 75, and was removed.
- **Larger steps of compaction and of purging** on large nodes rest on arithmetic, and a shorter path for a scan's usual row on a profile. Neither was timed alone.
- **The example at 250,000 a second over 40 million accounts** did not finish its load and 60 s within 100 s, with or without the larger steps. Its one thread may not keep that rate; the cause was not found.
- The first loader left old tombstones out. An insert could then replace one with no entry in the history, which harms no reader, but the simulator reported a missing version.
- Counting a batch's bytes after applying it went below zero when the batch cleared a space. The test against a map found that at once.

## What is left

No run was long enough to show steady compaction, or a table of hundreds of millions of random ids. A sum costs some 70 ns a row, nearly all of it in the walk's checks and the aggregate, a row at a time.
The log still carries the row that each write replaces.

# Staying within `--memory`

This is how it stood before [large statements](large-statements.md) left memory. No transaction is now
refused for its size, statements share one bound, and `--copy-rows` has given way to `--only large`.

At first `--memory` sized only the store, which could take three quarters of it. One transaction could
lock 1 GiB at each shard, and one sort could hold 1 GiB, whatever the node had. At 256 MiB, a minute of
transfers took a data node to 247.

`node/src/budget.rs` now divides it. The store gives a third of its share to unflushed writes and the rest to its
cache. Locked rows are counted for the whole node: beyond their share a large transaction is refused
with 54000, and a small one still goes through.

The first division set 32 MiB aside and gave two fifths of the rest to each. It failed at 256 MiB: after
transfers a node stood at 189, of which the store had 90, and a COPY then took it to 296. So a busy node
needs about 100 MiB of its own. Now 112 are set aside, and `--memory` must be at least 256 MiB.

## Measured

    bench/memory target/release/ledgerline --seconds 150
    bench/memory target/release/ledgerline --seconds 120 --memory-mib 256
    bench/memory target/release/ledgerline --seconds 120 --memory-mib 256 --copy-rows 600000

Three data nodes and one coordinator, a release build without LTO, the three runs side by side. In MiB, for
the largest node of each role. Under load it is the peak so far, as the kernel reports it.

| | oracle | data, 1 GiB | data, 256 MiB | coordinator, 1 GiB | coordinator, 256 MiB |
|---|---|---|---|---|---|
| idle | 22 | 22 | 21 | 19 | 19 |
| loading 4 million accounts | 21 | 169 | 116 | 36 | 36 |
| then transfers by 256 clients | 21 | 405 | 146 | 36 | 36 |
| then one COPY of 4 million rows | 21 | 929 | 216, refused | 36 | 36 |
| or of 600,000 | 20 | | 227 | | 34 |
| then a sort of all accounts | 21 | 929 | 218 | 452 | 100, refused |

Each of 10,000 idle connections takes 3.3 KiB.

## Ten times as much data as memory

    bench/memory target/release/ledgerline --memory-mib 256 --only outgrown --seconds 90

Each of three data nodes held 70.6 million accounts, 2.6 GiB of files. The largest peaked at 180 MiB while
loading (292,000 rows a second), 201 under transfers and 214 while every account was reconciled. It ran 7,587
transfers a second, with p99 at 65 ms and both audits exact. With 4 million accounts the same cluster ran 7,810.

The whole cluster and its load had eight cores of a busy machine, so only that ratio means much. The kernel's
cache was not limited and could hold every file: a read that must wait for the disk holds up the node's thread.

## What is not bounded by it

- A coordinator's bound is for each statement. Several large sorts at once can pass it, and so can many
  connections that each send a message of 16 MiB or hold a portal's rows.
- A follower keeps prepared rows whatever its own budget, so nodes should have equal memory.
- Four million narrow rows in one transaction are near the limit of three nodes at the default. With wider
  rows, or one node leading more than its share, such a COPY is refused: split it, or give more memory.
- The longest run with this division was 150 s.

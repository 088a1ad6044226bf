# Audits that stay flat

## The problem

Summing a ledger took 0.6 s for each million transfers. At 150,000 a second it would pass its minute within hours, however many nodes there were.

## A quicker scan

A profile of 0.4.1 summing a `numeric` column gave about 40% to the aggregate, 30% to RocksDB's iterator and 12% to the walk. Each shard also kept only one thread busy, since a page must end before the next is asked for.

| change | what it does |
|---|---|
| totals | Counts, and sums of plain columns, are taken from the encoded rows in machine words. A property test holds their partial aggregates to the plain path's, byte for byte |
| stretches | The coordinator guesses from one page's keys where the next three will end, and reads on from there at the same time. It does so only with fewer than twelve pages under way |

Three data nodes with 256 MiB each, on twelve cores, without LTO. The two builds ran in turn, twice, with three queries each time.

| | before | after | CPU before | CPU after |
|---|---|---|---|---|
| `sum` and `count` of 20 million `bigint`s | 1.52 to 1.59 s | 0.87 to 1.17 s | 7.8, 8.3 s | 6.5, 6.9 s |
| the same of 2 million `numeric`s | 0.24 to 0.34 s | 0.15 to 0.22 s | 1.2 s | 0.8 s |

So a scan is **1.55 times as fast, where three times was wanted**. The second table is too small to be cut, so its gain is that of the totals alone. In the first, they account for the fifth less CPU, and the stretches for the rest.
The profile that remains is flat, and no function has over 5%. Each row passes through a dozen layers, from RocksDB's block to the sum.
A further halving would need the store to hand over whole blocks of rows, which RocksDB's interface does not offer. A sum with a filter or an expression takes the plain path.

## A cost that does not grow

No speed of scanning is enough, so the manual has [a recipe](../docs/developing/audits.md): partitions by time, and totals for the closed ones.

| question | option | verdict |
|---|---|---|
| when a period is closed | some minutes after its end | Not enough. A slow transaction's `now()` may still lie in it |
| | `DETACH`, and sum in the same transaction | It would hold the parent's writers for the whole sum |
| | **`CHECK (false) NOT VALID`, and then sum** | Chosen. It waits for the partition's writers, and takes a moment |
| what is stored | a total for each account | It names the wrong account, but closing writes a row for each one that was used |
| | **the sum, and the sum weighted by account** | Chosen. One row, and it still shows money in the wrong account |

A simulated story closes and drops a period around a late transfer. `workload quillpay load --period-seconds` follows the recipe, and its test moves money between two accounts to see the audit fail.

In three runs of 20 s, one after another, with periods of 5 s and 2,000 transfers a second, the audits' medians were 82, 106 and 94 ms. The ledger grew to 238,000 entries meanwhile, and all 60 audits were exact.
The transfers' p99 was about 175 ms, on a very busy machine. How much of that came from creating and closing a partition every five seconds was not measured.

`EXPLAIN` showed that a sum over the parent table is made at the coordinator, and not on the shards. That was not traced, and the recipe says to name a large open partition instead.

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

## A second attempt

The ledger's audit sums 4 million postings and counts 2 million transfers. A profile of it gave 18% to Snappy, about 45% more to RocksDB's iterators and copies, and 22% to our walk and totals.
**So the roofline for processor time is 1.3 times**, with all of our own code free: about 0.17 µs a row, of 0.22. Only reading RocksDB's blocks ourselves could go below that, and it was not tried.

But the audit kept fewer than three cores busy. The stretches began only after two pages of 256,000 rows, and then gained one thread for each page. A shard's share of this table is five pages.

| change | what it does |
|---|---|
| a probe | The first page passes 2 MiB. One row is then read backwards, and the span up to it is cut evenly, into as many stretches as twelve pages allow. No message has changed |
| totals of arithmetic | `sum(account * amount)` is kept in machine words too, and so is a sum under a filter. An overflow or another scale goes to the plain path. A property test compares the two |
| partitions | Each partition's shards make partial groups, and one operator merges them. Splitting the aggregate in two steps, as for `UNION ALL`, would not have served `avg` or `stddev` |

Three data nodes of one thread and 512 MiB, with one shard each, on the same files in memory. Each build ran once, with three queries after a warm-up. Compilers were paused, but other tests were not. Times are in ms, with processor time in brackets.

| query | cores | 0.4.1 | before | after | against 0.4.1 |
|---|---|---|---|---|---|
| the ledger's audit | 29 | 1,027 to 1,029 (2,143) | 567 to 664 (1,313) | 311 to 341 (1,800) | **3.1 times** |
| | 6 | 709 to 743 (1,800) | 1,033 to 1,249 (1,356) | 529 to 716 (1,693) | **1.2 times** |
| `sum(account * amount)` of the postings | 29 | 1,258 to 1,469 (2,813) | 604 to 748 (2,326) | 233 to 249 (1,410) | 5.8 times |
| | 6 | 810 to 1,010 (2,436) | 733 to 919 (2,236) | 338 to 456 (1,146) | 2.5 times |
| the recipe's audit of 2 million entries in 8 partitions | 29 | 1,380 to 1,494 (3,023) | 1,213 to 1,293 (2,550) | 371 to 407 (883) | 3.8 times |
| | 6 | 1,361 to 1,625 (2,330) | 1,459 to 1,700 (2,776) | 524 to 685 (800) | 2.4 times |

The first query gains only by the probe, the second by the totals too, and the third by all three.

**Three times is met only where cores are idle, and the shards are few.** With twelve shards or more, 0.4.1 kept as many threads busy, and a plain sum then gains only the totals' fifth. On six cores the target is 240 ms,
and RocksDB's part alone is about 170 ms of all six. Those runs were also noisy: 0.4.1 was quicker on six cores than on 29.
The plain audit took 25 to 37% more processor time than before in these runs, and 3% more in a later pair under a profiler. More threads sharing physical cores would explain that, but it was not traced.

Partitions are still read one after another. A join of the parent, and an aggregate that needs every value, still bring the rows to the coordinator.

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

# Joins and groups on many threads

**The problem.** Filters and small aggregates ran at the shards, but every join and every large grouping ran on the statement's one thread, which it shares with transfers.
The auditor's reconciliation of every account against its entries is both.

| option | why, or why not |
|---|---|
| join at a shard the rows that live together | Entries keyed by their own id do not live with their accounts, and that is how most schemas have them. Not built: the next two serve those tables too, at the price of moving their rows. |
| **broadcast a small side with the scan** | The table travels as one parameter, and is searched where it lies. Shards keep no state, so splits, elections and rows in doubt need nothing new. It is sent again with each page, so it must be under 4 MiB. |
| shuffle from shard to shard | It would scale with the cluster, but needs state at the shards that survives, or fails well under, every fault. |
| **shuffle through the coordinator** | Shards pack rows into parts by hash. The statement's thread decodes nothing, and 14 threads of low priority each take a part. It is bounded by one machine's link and cores. |

Three rewrites lead more queries there: grouping before a join, a correlated aggregate as a join, and `count(DISTINCT x)` as groups of groups. The first and the last are kept only if they are estimated to cost less.
The second at first tried a subquery's conditions on rows that no outer row led to, where a cast could fail. It now leaves such subqueries alone.

Groups had been a B-tree of keys, and comparing keys was the largest cost on the threads. They are now hashed, and sorted once at the end if an order is to be kept.

An estimate can be far off. A broadcast that proves too large is joined at the coordinator instead, and a shuffle's parts go to a temporary file once they take a sixteenth of what a statement may hold.
Work that is expected to take over half of that is not shuffled at all, but left to the operators that sort on disk, since those also bear a single key that has millions of rows.

# Statistics that keep themselves, and plans that suit their parameters

**The problem.** [The first planner](planner.md) took every table to have 100,000 rows. On the skewed wallet of [the query benchmark](../bench/queries/README.md), at 1.5 million transfers,
6 of 69 tasks did not end in 10 s, and 32 more were over five times slower than on PostgreSQL. A rule for each would have mended those, and not the next. But the transfer must pay nothing, and keep its plan.

## Where statistics live

| option | why, or why not |
|---|---|
| in the catalog | Every refresh would move the epoch, which drops every plan on every coordinator. |
| in a system table, filled by a background job | It needs an elected sampler, writes through Raft for tables that nobody queries, and a stored format. It is always late for the query that follows a load. |
| kept up by every write | The transfer would pay. |
| **in the memory of each shard's leader, made when asked for** | A write adds one to a counter that its shard already kept for sizes. Nothing is stored, shipped, backed up or upgraded. A new leader must pass over the table again. |

A shard keeps the rows whose keys have the least hashes. So the simulator needs no dice, and samples that are cut at one hash are fair together. Rows are spread by hash, so 32 shards stand for any number.
The same pass feeds a HyperLogLog for each column, since a sample is a poor judge of how many values a skewed column has.

The coordinator keeps the sampled rows, and not only summaries. So it can estimate `lower(name) LIKE $1` or `details->>'channel'` by evaluating them, with no rule for either.

## Which plan a run gets

Literals are lifted, so `status = 'settled'` and `status = 'disputed'` are one statement. Planning each run would cost more than most runs do. One plan for all is wrong for one of those two by a factor of 2,000.
So a plan records each estimate that depended on a parameter. A run reads those again, which takes a binary search each, and shares the plan if all are within a factor of three. A statement keeps eight plans.

A statement that names its rows by their keys never gets this far, and nor does one whose tables all have under 1,000 rows.

## What the benchmark showed next

With the right indexes chosen, what was left was round trips. These are counts from `EXPLAIN ANALYZE`, on 12 shards.

| task | before | after | the change |
|---|---|---|---|
| disputes, with their payers | 37 trips, 144 requests | 4 and 48 | Each shard's short page had been a batch of its own, with a trip for each step above it. They now make one |
| postings for a list of 1,000 | 37 and 463 | 6 and 86 | The same. Before that, one request had come to carry many spans |
| a deep page by offset | 8 and 96 | 2 and 23 | The offset skips index entries, and not rows |
| the most urgent job | 9,950 rows read | 22 requests for a row each | We had priced a partial index as if its predicate would hold, though the parameter said that it would not |

Long lists and `CASE`s are sorted and searched, and not hashed: ten comparisons for a thousand values, with no second definition of equality. That and the folding of constants begin at a selection's 32nd row, so a point read pays for neither.

A queue's deleted jobs stay for the retention. The row cache now knows which of its leaves hold only tombstones, and how new those are, and a scan steps over them.

## Queries that it had not seen

Once the benchmark's plans were good we tried 32 new queries. One did not end in 5 s: a join on `w.id IN (payer, payee)` was guessed to keep nine rows in ten, so twenty were sought along an index, at three round trips each.
An OR across tables is now estimated and read arm by arm, and ties are sorted as they come. Three were reconciliations with their subquery in the select list or a lateral join, at 14,000 requests each; those now become joins too.
One is still slow: the latest posting of each of 10,000 wallets takes a request for each, and eleven times PostgreSQL's time. Expect more such.

## How it is checked

`SET ledgerline.table_scale` plans for tables of many times their size. Half of the twin's rounds use it, so ten rows go through the plans of a hundred thousand, and are compared with PostgreSQL's answers.

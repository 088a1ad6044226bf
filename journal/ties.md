# One answer among tied rows

## The problem

```sql
DELETE FROM receipts r WHERE id <> (SELECT id FROM receipts WHERE ref = r.ref ORDER BY at LIMIT 1)
```

On 0.4.1 this deleted every copy of a few receipts whose times tied. The subquery ran for each copy, and ties went to whichever shard answered first.
SQL allows that, but PostgreSQL reads rows in the same order each time, and people rely on it. The same cause stored one quote's id with another's rate, and made a join on a view's column return rows that failed its condition.

With 400 refs of four tied rows each, a statement on 0.4.1 made 402 different choices by `ref = r.ref`, and 738 by a range, which reads every shard on each run. It should make 400.

## Options

| option | covers | cost |
|---|---|---|
| Keep each answer by its arguments until the statement ends | subqueries, and with more code `LATERAL`. Not a function that is called for each row, nor a join that looks up a window | Memory for each distinct argument. Past the bound it must fail, or needs a store on disk with point lookups |
| Make the executor deterministic | everything | Every scan merges its shards in key order, and a join may no longer turn from lookups to hashing. It would slow queries that choose nothing |
| **Extend each order until no rows tie, but only where a query may run again** | subqueries, `LATERAL`, sides of joins, recursion, routines | No memory. A longer sort key |

Only the last was built. It also makes it harmless to copy a subquery that has no effects, so [pulling columns up](pulled-up-columns.md) stays as it is, and as in PostgreSQL.

## Keeping the indexes

The first idea was to sort by the output columns, which needs no knowledge of keys. But `ORDER BY at, amount LIMIT 1` has no index, so each run would read all its ties.
Appending the primary key is free only if the index ends at `at`. So the extra keys are the rest of the index that suits the scan, and then the primary key, all in the direction of the last stated key.

Three more cases lost their plans, and were mended:

| query | what went wrong | now |
|---|---|---|
| `entries JOIN kinds .. ORDER BY at LIMIT 1` | With both tables' keys in the order, no one table supplies it, so all rows would be joined and sorted | A table that is joined by its whole key adds none |
| `entries JOIN items`, likewise | `items` does need its key | The join follows the order of `entries`, and only each row's partners are sorted |
| `id IN (SELECT id .. LIMIT 1000)`, as a batched delete has it | An order would make it read far more than 1,000 rows | It is not ordered. Instead no join looks up a side that has a `LIMIT`, so it runs once |

The first version left alone a subquery that runs only once. But `SET quote = (SELECT id FROM latest), rate = (SELECT rate FROM latest)` has two of those from one view, so their stated orders are extended too.

A wrong guess: that any equality fixes a column for the choice of index. `k.id = e.kind` does not fix `e.kind` if `e` is read first, and the plan gained a needless sort.

Eleven queries of these shapes were explained on 0.4.1 and afterwards, over 40,000 entries. Each reads by the same index. Two gained a sort of a few rows: the join to `items`, and a `LIMIT 1` with no order and no index. None was timed.

## One choice in two places

Two uses of a view with an unordered `LIMIT` chose different rows. So did two uses of any view that chooses, in a `UNION` or an `EXCEPT`.

| option | verdict |
|---|---|
| Order every unordered `LIMIT` | A batched delete would read its whole table for each batch |
| Compute such a view once, as a common table | No sort, but unread columns would be computed, and volatile ones shared |
| **Break all ties, in a statement that has two choosing operators over the same tables and conditions** | Built, in `binder/src/query/repeats.rs`. It also covers a text that is written twice. Only the limits that repeat each other gain a sort |

## What remains

- A sum of floating-point values may still differ in its last bits from one run to the next, and `min` or `GROUP BY` may show either of `1.0` and `1.00`.
- A `LIMIT` with no `ORDER BY` is left alone unless it is correlated or repeated, so that batches stay cheap. Two calls of a routine may then choose different rows.
- Two separate statements of a client may choose differently, as may rows that a locking clause picks.

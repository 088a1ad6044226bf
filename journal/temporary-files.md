# Sorting on disk, and windows that slide

A daily reconciliation of 3 million postings got `53200`, and so did a sorted export. A rolling sum was quadratic, and the first page of a running balance read the whole table.

## One mechanism for all that spills

| option | verdict |
|---|---|
| Partition by hash for joins, groups and sets, and merge for sorts | Two mechanisms. A hash join must keep its left side's order, since plans rely on it, so it would need the sort anyway. Not built. |
| **A stable merge sort under all of them** | Chosen. A spilled join costs three sorts, so it spills only when it has outgrown the statement's memory. |

Sorts and groups leave the client's thread at 1 MiB, and go to disk at 16 MiB, long before they must. Runs of that size are sorted by four threads while the scan goes on,
and an encoded row takes a fraction of a decoded one's 32 bytes a value.

`DISTINCT` turned out to be `EXCEPT` with nothing on the right, so the two are one operator.

Still in memory: one group's `array_agg`, one key's rows in a join, shared `WITH` tables, and `NOT IN` subqueries.

## Windows

| option | verdict |
|---|---|
| Subtract the row that leaves, as PostgreSQL does | Needs an inverse for each aggregate, and `min` has none. Not built. |
| **Two stacks of partial aggregates** | Chosen. It uses the merge that shards already need. |

Floats are still added in order, frame by frame, so that their last digits are PostgreSQL's.
A month before 31 March 01:00 is earlier than a month before 30 March 12:00, so a frame's edge can move back. PostgreSQL holds it still, and now so do we.

## Figures

2 million postings, one run each, on a machine with twice as much work as cores. Trust only large ratios.

| seconds | Ledgerline | PostgreSQL |
|---|---|---|
| group by wallet and date, 2 million groups | 3.1 | 2.6 |
| sorted `COPY` | 2.8 | 1.9 |
| a rolling sum over 650,000 rows | 5.0 | cancelled after 555, rereading its temporary file |

## Index builds and validations are still slow

On that machine, `CREATE INDEX` on a million rows took 6.9 s, or 2.2 s inside a transaction, where PostgreSQL took 0.6 and 0.4. Validating a foreign key of 2 million rows took 4.1 s against 0.8.
The validation now reads only its own columns, and looks up four pages at once. That was not timed again.

The build spends 12.7 µs of CPU on a row: 6.2 on the shards' cores, 3.1 on the client's thread, and 1.9 on links. No function has over 3.3% of that.
Each entry is locked, checked, written and committed as any row is, so more batches at once could at best halve the time.
To pass PostgreSQL, shards must sort entries themselves and ingest them as files. That changes the protocol, and was not begun.

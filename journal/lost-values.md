# A committed addition that has no right result fails its value, and not its node

## The problem

An addition is logged as an amount, and becomes a row only after it has committed. Two bugs of 0.5.0 left additions in a log that could not become one:
[a sum that overflowed](bugs/addition-overflows-a-replaced-column.md), and [an addition that a later one had overtaken](bugs/recover-drops-an-addition.md). The first halted every leader in turn, for good. The second was dropped in silence.
Both causes are mended, but clusters may hold such logs, and any later mistake of the same kind would again be in the log before anybody noticed.

## The options

| option | why not |
|---|---|
| Halt | Every successor meets the same entry. One row takes the cluster down, and no restart or `recover` helps |
| Drop the addition | Its transaction is torn, and nobody is told |
| Store the true sum as a `numeric`, or clamp it | The first is a value that its column cannot hold, and would fail in unknown places. The second is invented |
| Leave the part prepared, and fail reads of its row | A prepared part holds back the shard's resolved timestamp and garbage collection, and so feeds, backups and recoveries. Nothing could mend the row |
| Add an overtaken amount late | It is right only if nothing overwrote the row in between, and only if the addition really was never applied. A wrong guess would be silent |
| **Store a lost value** | Chosen |

A lost value is a field with a tag of its own. Whoever decodes it gets `XX001`, and a node logs an error as it stores one. The row's other columns can be read, a backup copies it, and `UPDATE` or `DELETE` mends it.
It needs no cluster version, since a fold carries its row as bytes, and 0.5.0 also fails to read an unknown tag.

An overtaken addition's lost value is stamped just above the newest version. Snapshots between the addition's own timestamp and that one still lack it, since history cannot be rewritten.

A leader that folds out of order *within its own term* still halts, as it did. That is a bug whose effect is not yet all in the log, and its successor then stores the lost value.

## The other paths that apply a log

Every `expect`, `unwrap`, assertion and halt was listed in the shard, the oracle, the store, the row cache and the backup. These are the ones near a log's contents.

| place | can a client's data reach it? |
|---|---|
| `Replicated::apply`, and the spills, tails, counters and rollbacks beneath it | No. Rows are opaque bytes there. Sizes saturate, and the other sums are of lengths that are in memory |
| an escrow's bounds: three assertions | Yes. Bounds that cannot be summed now only stop further grants |
| a fold's sum | Yes: the lost value above |
| `a command is too long`, in two places | Yes, [by a key that is only looked for](bugs/write-by-a-very-long-key.md), which a tester found and this review had missed. Rows are bounded at 16 MiB, and a table's padding at about 1 MB |
| a reader's own sum of additions | It was already an error, and no halt |
| the row cache's 16-bit offsets | No. Each caller first compares the row with the limit |
| the oracle's carried rows, and its epochs | No. The oracle issues the timestamps that those assertions compare |
| a backup's printing of a moment | No. Every 64-bit timestamp is before the year 2555 |

Indexing and arithmetic were read in the shard's `machine`, `mvcc`, escrow and catch-up code, and not in the other crates.

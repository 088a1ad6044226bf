# Sequences keep their jumps

## The problem

A counter is one row that is overwritten in place, so nobody could ask where it had stood. Draws only go forward, and a later position then serves as well.
A `setval` can go back, and an `ALTER SEQUENCE` changes counters. So [a recovery](bugs/h9-sequence-altered-in-a-discarded-span.md) and [a restore](bugs/h5-restored-sequence-behind-its-rows.md) both repeated numbers.

## Options

None was measured, since none touches a draw. Only the last was built.

| option | verdict |
|---|---|
| every sequence leaps after every rollback | A `setval` can go back further than any leap, and it does nothing for backups |
| keep a high-water mark in the row | A sequence that was set back on purpose, last year, would jump forward |
| `recover` reads the discarded definitions, and sets each counter | The definitions may be among what was lost. And a run that is killed must leave nothing half done |
| **a jump leaves its old position as history, and the shard's rollback notes each counter's extent** | Chosen |

## What had to follow

- A shard does not know which way a sequence counts, nor which counter the catalog names. So it notes both ends, and the next request picks one.
- That request may come after the history has gone. So the extents are rows, which splits and snapshots carry.
- A counter that was replaced *before* the cut may not be purged yet, and must not count, or a committed `RESTART` would be undone. So each counter that replaces another begins with a jump, and their times give the order.
- A first guess was to find counters during the rollback's walk, by their stamps. But a long `ALTER TABLE` makes its counter before the cut, and commits after it. So the shard looks at the first row of each table.
- If a successor went past the limit of the definition that comes back, that sequence is left exhausted, unless it cycles. It cannot be told which numbers are free.
- A backup notes jumps under keys that no counter has, so its format is unchanged.

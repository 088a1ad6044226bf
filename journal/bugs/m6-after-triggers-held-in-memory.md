# M6. An AFTER ROW trigger limits an `UPDATE` to about 200 MB

Status: mended

**Found by** a tester of heavy use.

**How it showed.** `53200`, though the manual says that `UPDATE` streams.

**Cause.** Each firing keeps its old and new row in memory until the statement ends.

**Fix.** One kind of list goes to a temporary file 14 MiB at a time, and can be cloned for a savepoint and read again. It holds a statement's firings, a transaction's deferred ones,
transition tables, and the rows that wait to take another key or partition. A first fix used the sorter, which can be neither cloned nor read twice.

Still in memory, at 100 to 200 bytes a row whatever its width: the keys that change in a partitioned table, and the places of row triggers that read transition tables.
So are the whole rows of a published table that move to keys which others have yet to leave, as by `SET id = id + 1`, since a feed needs them sorted.

**Cost.** Such statements now need room for temporary files from 14 MiB on.

**Test.** The case `an_after_trigger_lets_a_large_update_through`, and `testing/sim/tests/rules/large_writes.rs`.

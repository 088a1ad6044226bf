# B13. An addition to a reservable column landed on a row that had been replaced

Status: mended

**How it showed.** A transaction at REPEATABLE READ was shown that it had paid Ann, and had paid Bob.

**Cause.** The shard checked only that the snapshot had some row at the key.

**Fix.** The row must not have been moved or replaced since the snapshot. Above READ COMMITTED it may differ from the
snapshot's only in reservable columns. Anything else is a write conflict.

**Test.** `escrow::an_addition_passes_only_changes_to_reservable_columns`.

**Cost.** On the wire, a mutation lists its table's reservable columns, in place of one flag. Above READ COMMITTED an
addition can now conflict with an update of another column.

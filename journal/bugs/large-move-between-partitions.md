# An `UPDATE` that moved millions of rows between partitions got `53200`

Status: mended

**Found by** the README's list of known issues, which does not say who first met it.

**How it showed.** `UPDATE t SET id = id + 10000000` on a partitioned table outgrew its statement's memory, where the same on a plain table did not.

**Cause.** To refuse what PostgreSQL's order of partitions refuses, the write kept every unique key that it had freed or taken in a hash table.

**Fix.** Those keys go through the sorter, and so to disk when they are many (`engine/src/execute/write/moves.rs`). With a join, the keys that pass from one row to another still come into memory, as do those of all the rows that any joined write changes.

**Test.** `large_writes::more_rows_move_to_another_partition_than_memory_has_room_for_keys`.

**Cost.** A sort in place of a hash table. Not timed.

# G3. An upsert overwrote what its own trigger or function had written

Status: mended

**Who found it.** A tester of queries.

**How it showed.** A BEFORE UPDATE trigger charged a fee of 5 during an upsert. The entries then said 95, the row 100, and its index 95. A function in the `SET` of an `UPDATE` of a partitioned table was overwritten likewise.

**Cause.** Each writer started its own watch for the changes of routines. An upsert started none, and a partition's began only after its first row had been worked out.

**Fix.** A statement has one watch, over all tables and partitions that it writes, from before its first routine runs. Its own changes do not count. It is asked just before a row's change is made, so a function in a `CHECK` is covered too. The statement gets `27000`, or `21000` if the row was changed before the upsert met it, as in PostgreSQL. See [one path for every row](../one-path-for-rows.md).

**Cost.** None without a volatile routine. With one, less memory, since the statement's own keys are no longer kept.

**Test.** `tests/sql/postgres/writes_beside_routines.slt`, and `tests/known-bugs/cases/partitions.py`.

# Dx. A locking clause showed what its own statement had written

Status: mended

**How it showed.** `WITH old AS (SELECT * FROM t WHERE a = 1 FOR UPDATE), new AS (UPDATE t SET v = v + 10 WHERE a = 1 RETURNING *) SELECT old.v, new.v FROM old, new`
gave the new value twice, and with `DELETE` no row. An upsert from a locking query of its own table copied values that it had just written.

**Cause.** A statement sent its changes at once if its transaction had not written the table before, since its reads then show none of them. But
a lock answers with the newest version of the row, whoever wrote it.

**Fix.** A statement with a locking clause on a table that it writes holds those changes back until it has read everything.

**Test.** `tests/sql/postgres/locks_beside_writes.slt`.

**Cost.** Those changes count towards the statement's memory, as they did already in a transaction that had written the table. It takes no more round trips.
[A large write still streams](dx-large-write-beside-a-lock.md).

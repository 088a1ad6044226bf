# Dx. Two kinds of upsert still get `21000` for a key that they vacate

Status: open

**How it showed.** `DO UPDATE` changes a row's key, and another row of the same statement proposes the old key. PostgreSQL inserts it.
Here the statement fails, and stores nothing, if it also reads a table that its transaction has written, or if the first row was met by
another unique key than the primary one. Some 700 random upserts that do this gave no other rows than PostgreSQL's where both succeeded.

**Cause.** In the first kind the changes are held back until the statement has read all its input, so the shard still has the row at the
old key. In the second, the later row is accepted, and its primary key noted as changed, before the earlier row's update is worked out.

**Fix.** None yet. The first needs the upsert to look among its own held changes, and the second to take its rows one by one.

**Test.** `./dev known-bugs an_upsert`.

**For users.** Change keys with an `UPDATE` of their own, before the upsert.

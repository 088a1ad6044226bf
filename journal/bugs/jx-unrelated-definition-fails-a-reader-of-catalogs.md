# An unrelated definition fails a transaction that reads the catalogs after a lock

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** At the default level, a transaction whose snapshot cannot move takes a lock, and its trigger reads `pg_attribute`. It gets `40001` if any table has gained a column meanwhile. So does a statement that cannot be bound, in place of its own error. 0.4.0 gave none.

**Cause.** [Holding definitions to the fence](jx-definitions-older-than-a-lock.md) compares whole catalogs.

**What was tried.** No fix. Nothing records which definitions such a read has told of. Undoing the check would let a migration run twice.

**Test.** `./dev known-bugs adding_a_column_elsewhere`.

**For users.** Run the transaction again, or lock before reading.

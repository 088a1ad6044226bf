# Cx. A migration that copied a table and then dropped it lost the rows that its snapshot lacked

Status: mended

**How it showed.** Found by reading, as a sibling of [C4](c4-update-lost-after-own-rewrite.md). A transaction read its
version table, locked a table, copied it, and dropped or truncated it. Rows that were acknowledged between the first read and
the lock were gone. Copying one column into another and dropping the first lost values in the same way, and
renaming the copy into the table's place left the rows behind under the old table's new name.

**Cause.** At REPEATABLE READ the copy shows the snapshot, while the drop destroys the latest rows. PostgreSQL does the same
at that level, but there it is not the default.

**Fix.** If the snapshot cannot move, dropping, truncating or renaming a table that the transaction has used, or dropping a
column of it, gets `40001` if others have changed any of its rows since the snapshot.

**Test.** `a_migration_destroys_no_row_that_its_copy_has_missed`, in `crates/sim/tests/waits/migrations.rs`.

**Cost.** Such a statement scans the table. Beside live writers, such a migration must take its lock first, or run at READ
COMMITTED.

# Dx. After an upgrade, an index on an expression that is now refused kept the entries of deleted rows

Status: mended

**How it showed.** `47e81b5a` built a partial index on a pattern that a later build refused. There `DELETE` succeeded, and a query that was answered from the index still gave the deleted row.

**Found by.** A tester of drivers and SQL, who had not written the code.

**Cause.** A row whose entry could not be worked out was taken to have none. That holds while an index is being built, but not for one whose entries an earlier version stored.

**Fix.** Once an index is ready, that error fails the `DELETE` or the `UPDATE` (`plan/src/write/target.rs`).

**Test.** `a_row_is_not_deleted_without_its_entry_in_an_index_that_is_read`, in the same file.

**Cost.** Such rows cannot be changed or deleted until the index is dropped.

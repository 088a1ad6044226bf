# An unrelated definition fails a transaction that reads the catalogs after a lock

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** At the default level, a transaction whose snapshot cannot move takes a lock, and its trigger reads `pg_attribute`. It gets `40001` if any table has gained a column meanwhile. So does a statement that cannot be bound, in place of its own error. 0.4.0 gave none.

**Cause.** [Holding definitions to the fence](jx-definitions-older-than-a-lock.md) compares whole catalogs.

**Fix.** A statement notes each of its lookups in the system catalogs: a relation's key and columns, or a function's arguments. If its snapshot cannot move, it makes
them again at its end in the catalog of its fence, and fails only if an answer differs (`engine/src/execute/catalog_reads.rs`). An error of data is checked so too.
A statement that both locks and reads the catalogs had the same fault, and goes the same way.

**Test.** `needless_conflicts::a_reader_of_the_catalogs_whose_snapshot_cannot_move_minds_only_what_it_reads`.

**Cost.** Up to 64 KiB for each such statement. One that looks up more still minds every definition.

# CX. A duplicate got past a unique index that was being loaded

Status: mended

**How it showed.** A large `INSERT` of duplicates and a `CREATE UNIQUE INDEX` both succeeded. No release had the fault.

**Found by.** Fresh seed 7300003455, the one failure among 3,958. Its index failed `check_index`.

**Cause.** A write of 64 or more sorted keys reads them ahead, and trusts that preview until a lock among them is released. A [bulk load](../index-builds.md) takes no locks.
So a writer that had waited behind the load still took the loaded entry for absent, and wrote over it.

**Fix.** Once its rows are in the store, a load makes every preview of its keys stale.

**Test.** `index_builds::a_large_write_sees_what_was_loaded_after_it_had_read_ahead`, with the planted bug `preview-past-a-load`.

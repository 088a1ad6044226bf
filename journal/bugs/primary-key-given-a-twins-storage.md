# A concurrent reindex corrupted a primary key for good

Status: mended

**Found by** a tester of migrations (schema-2).

**How it showed.** Foreign keys admitted orphans and refused real parents, and `REINDEX` did not help. `ADD PRIMARY KEY USING INDEX i` had committed while `REINDEX CONCURRENTLY` was rebuilding `i`.

**Cause.** The reindex's last step gave `i` its twin's storage. But `i` had become the primary index, whose storage must be the table's, and no writer kept the twin's up.

**Fix.** The twin is only dropped in that case. Every definition is held to its tables' invariants before it is stored, and fails with `XX000` rather than break one.
A table that is loaded with such a key is given its own storage back, so a cluster that 0.5.0 left in that state is right once it is upgraded. Orphans that it admitted meanwhile remain.

**Cost.** None was measured. The check is linear in the parts of the changed tables.

**Test.** `tests/known-bugs/cases/reindexed_keys.py`, and the tests in `crates/sql/catalog/src/invariants.rs`.

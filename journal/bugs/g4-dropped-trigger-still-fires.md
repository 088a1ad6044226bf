# G4. A trigger that was dropped from a partitioned table went on firing

Status: mended

**Who found it.** A tester of queries.

**How it showed.** After a posting trigger was replaced by its next version, an entry of 100 made the balance 200. `DETACH` left copies two levels down, `ENABLE` missed a partition, and an inherited copy could be dropped or replaced.

**Cause.** Partitions were given what differed between two versions of their parent. A removal was not looked for, and an action that left the parent as it was could not be seen.

**Fix.** Now [each action goes down the tree](../actions-down-the-tree.md).
Stored catalogs and backups may still hold copies whose original has gone. They are not removed unasked, since a ledger may have come to rest on one. Each shows in `pg_trigger` with a `tgparentid` that names no trigger. It can be dropped, and gives way to a new trigger of its name on the parent.

**Cost.** None.

**Test.** `tests/sql/postgres/partition_definitions.slt`, and `tests/known-bugs/cases/partitions.py`. Orphans: `crates/sql/binder/src/definition/partition/tests.rs`.

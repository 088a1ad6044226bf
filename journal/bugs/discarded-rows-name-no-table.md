# Discarded rows could not be traced to their table

Status: mended

**Found by** a tester of operators' tools (operators-6).

**How it showed.** The discarded span had a `TRUNCATE`. All 42 later rows in the file had a `relfilenode` that `pg_class` lacked.

**Cause.** A line had only the number of its storage, and the rollback takes new storage out of the catalog.

**Fix.** Once the cluster serves again, `recover` adds the database, schema, table and index to each line. It goes by the catalog, and by the catalog's own discarded rows for storage that has gone. If only the lost disks had the `TRUNCATE`, nothing can say whose the storage was, and the line has no name.

**Cost.** The file is always written twice, and needs room for both copies. Before, only one with an enum's labels was.

**Test.** `tests/known-bugs/cases/discarded_tables.py`.

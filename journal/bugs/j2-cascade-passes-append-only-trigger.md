# J2. A cascade or a TRUNCATE passed a partitioned table's triggers

Status: mended

**Who found it.** A tester of everyday use.

**How it showed.** `ON DELETE CASCADE` emptied a journal that a statement trigger made append-only. `TRUNCATE` of a parent emptied a partition that a trigger guarded.

**Cause.** An action ran on each partition as on a table of its own. `TRUNCATE` had one list of tables for storage, and another for triggers.

**Fix.** An action runs on the table on which its key was declared, so `ON UPDATE CASCADE` now also moves rows between partitions. `Catalog::emptied_by` is the one list for `TRUNCATE`.

**Cost.** Not measured. An action is one statement over all partitions, where it was one for each.

**Test.** `tests/sql/postgres/partition_writes.slt`, and `tests/known-bugs/cases/partitions.py`.

# JX. Five corners of partitions and triggers

Status: mended

**Who found it.** [The search of writes](../search-of-writes.md).

**How it showed.**
- A row trigger that a statement trigger replaced went on firing in the partitions. PostgreSQL 15 has this fault too.
- A row outside a partitioned partition's own bound reached its triggers.
- A valid check adopted a partition's `NOT VALID` one, where PostgreSQL gives `42P17`.
- A foreign key that had to take another name in one partition passed that name further down.
- Renaming a trigger to its own name failed.

**Cause.** Each was a case that the code did not consider.

**Fix.** The copies are dropped. The other four follow PostgreSQL.

**Cost.** None.

**Test.** `tests/sql/postgres/partition_definitions.slt` and `tests/sql/ledgerline/partition_plans.slt`.

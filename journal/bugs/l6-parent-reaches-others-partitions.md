# L6. A parent's owner changed other roles' partitions

Status: mended

**Who found it.** A tester of guards.

**How it showed.** `ALTER TABLE` on a parent rewrote a partition that was another role's. `TRIGGER` on the parent alone put a role's code on every partition.

**Cause.** Changes were handed down after the statement, when it was no longer known which action had made them.

**Fix.** Each action asks for the rights that PostgreSQL asks for on each partition: [each action goes down the tree](../actions-down-the-tree.md).

**Cost.** None.

**Test.** `tests/sql/postgres/partition_definitions.slt`, and `tests/known-bugs/cases/partitions.py`.

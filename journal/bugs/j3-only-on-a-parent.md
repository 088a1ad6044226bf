# J3. `ONLY` on a parent made rules that held for no row

Status: mended

**Who found it.** A tester of everyday use.

**How it showed.** A check or a foreign key showed as valid and was never enforced. `DROP COLUMN` reached every partition. `ON CONFLICT` trusted an index that the partitions lacked, and stored one request three times.

**Cause.** `ONLY` was one flag that turned off all handing down, whatever the action. Drops went by dependencies, which knew nothing of it.

**Fix.** Each action says what `ONLY` means for it, and refuses as PostgreSQL does: [each action goes down the tree](../actions-down-the-tree.md). An index is valid, and an arbiter, only once the partitions at every level have it.

**Cost.** None.

**Test.** `tests/sql/postgres/partition_definitions.slt`, and `tests/known-bugs/cases/partitions.py`.

# G6. A partitioned table's old rows got the default that was meant for new ones

Status: mended

**Who found it.** A tester of everyday use.

**How it showed.** `ADD state DEFAULT 'paid', ALTER state SET DEFAULT 'due'` marked every old row `due`.

**Cause.** The partitions were given the column after the statement's last action, and filled it from its last default.

**Fix.** Now [each action goes down the tree](../actions-down-the-tree.md) before the next begins.

**Cost.** None.

**Test.** `tests/sql/postgres/partition_definitions.slt`, and `tests/known-bugs/cases/partitions.py`.

# JX. Some changes to a parent reached no partition

Status: mended

**Who found it.** A review of the code listed these as leads, and a tester of clients showed them.

**How it showed.** `DROP DEFAULT` and `DROP NOT NULL` left a partition's own. `ATTACH` took a table with another generation expression. `SET CONSTRAINTS` missed the partitions of a renamed key.

**Cause.** The first two left the parent as it was, so there was no difference to hand down. `ATTACH` compared only whether a column was generated. Copies of a key were found by name.

**Fix.** Now [each action goes down the tree](../actions-down-the-tree.md). `ATTACH` compares expressions, and `SET CONSTRAINTS` follows the links from copy to original. Going through every action also showed three to refuse, as PostgreSQL does: `USING INDEX` and `NO INHERIT` on a parent, and converting a partition key to its own type.

**Cost.** None.

**Test.** `tests/sql/postgres/partition_definitions.slt`.

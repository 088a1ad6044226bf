# ATTACH PARTITION built a second copy of an index from before an upgrade

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** The parent's index, made by 0.4.0, called a function and left out an argument. A table with the same index was attached, and then had two.

**Cause.** Only the newer expression marked the argument as omitted, so the two were unequal.

**Fix.** `are_alike` compares them without those marks.

**Test.** `tests/sql/postgres/partition_definitions.slt`.

**Cost.** None.

# J5. A read under a lock missed a new partition

Status: mended

**Who found it.** A tester of isolation.

**How it showed.** A reader took a lock and summed a parent. It got 100, though the lock's last holder had put -100 in a partition that was attached after the reader's snapshot.

**Cause.** Only the spans that the plan read were checked at the fence, and the plan had the old list of partitions.

**Fix.** A statement that reads a partitioned table behind a fence compares its partitions with those of the fence's epoch, and gets `40001` if they differ. That is done for the statement, since a pruned plan may read nothing.

**Cost.** A timestamp for such a statement, if none of its reads took one. It gets `40001` even if the new partition is empty.

**Test.** `tests/sql/ledgerline/late_partitions.slt`, and `tests/known-bugs/cases/partitions.py`.

# J6. `COPY` into a partitioned table numbered its invoices 1, 1, 1

Status: mended

**Who found it.** A tester of drivers.

**How it showed.** A default that read the table's highest number gave every row the same one.

**Cause.** `COPY` had its own branch for partitions, which worked out a whole batch's defaults first.

**Fix.** That branch is gone: [one path for every row](../one-path-for-rows.md).

**Cost.** It goes row by row if it calls a routine, as for a plain table.

**Test.** `tests/known-bugs/cases/partitions.py`.

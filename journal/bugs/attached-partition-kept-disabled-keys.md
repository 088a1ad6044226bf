# A partition that was attached again kept its foreign keys disabled

Status: mended

**Found by** a tester of migrations (schema-9).

**How it showed.** A parent was deleted from under its child, after `ENABLE TRIGGER ALL`. Its partition had been detached while triggers were disabled, and attached later.

**Cause.** The partition's list of disabled keys outlived the detach. PostgreSQL makes those triggers anew at each attach.

**Fix.** An attach takes the keys that refer to the new parent off the lists of the partition and its own partitions.

**Cost.** None.

**Test.** `tests/sql/postgres/writes_turned_away.slt`.

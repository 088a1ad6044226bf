# `LOCK` of one partition holds up inserts into its siblings

Status: open

**Found by.** A tester of 0.4.0, as a lead.

**How it showed.** While one partition is locked, an insert through the parent waits, whichever partition its row is for. One that names the sibling does not. PostgreSQL lets both through.

**Cause.** A statement is admitted for every table that its plan may write, before it has any row. PostgreSQL locks a partition when a row is first routed there.

**What was tried.** No fix. To wait at a gate in the middle of a statement, it must be able to go on under that partition's new definition, or be retried.

**Test.** `./dev known-bugs needless_waits`.

**For users.** Insert into the partition by name.

**An attempt,** in f25ffebe, had an `INSERT ... VALUES` wait only for its rows' partitions. No fault was found in that, but it was [undone with the rest of that commit](reader-during-a-lock-or-a-rewrite.md).

**A second attempt,** in 703e41c0, applied that part alone, and a tester of locks broke it. A block's insert passed a lock on one partition and held another. Its next statement through the parent then waited,
and deadlocked with a migration that went on to the second partition. PostgreSQL and 0.4.0 commit both, so it was undone. It might be safe for an insert that is a whole transaction, outside any routine.

# B22. ROLLBACK TO silently kept the locks of 100,000 rows

Status: mended

**How it showed.** After the rollback, `SKIP LOCKED` passed over rows that should have been free.

**Cause.** Past about 65,000 at a shard, locks give way to a blanket and a hash of each key. A rewind lowered only locks
that were still held one by one.

**Fix.** A note records what the transaction had of its row under a blanket too. A rewind removes the hashes of stronger
modes, and puts back the lock that was noted. If the notes have been dropped for want of room, it fails with `54000` as
before.

**Test.** `range_locks::a_rollback_to_a_savepoint_releases_just_the_locks_that_came_since`.

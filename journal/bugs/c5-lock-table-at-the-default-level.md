# C5. LOCK TABLE did not keep writers out at the default level

Status: mended

**How it showed.** "Update, or else insert" made a duplicate beside a holder of the lock.

**Cause.** A lock waits only for writers that hold a row. The others were failed at their commits only at READ COMMITTED.

**Fix.** A lock against writers moves `oldest_writer`, as a change does, so it holds at every level.

**Test.** `nor_does_one_with_a_single_snapshot`, in `crates/sim/tests/waits/table_locks.rs`. It replaces a test that demanded
the commit.

**Cost.** A writer whose snapshot is older than a LOCK gets `40001`, even if it had not touched the table before.

# Cx. A session of a dropped database could still drop another

Status: mended

**How it showed.** After `DROP DATABASE a WITH (FORCE)`, a session of `a` got `3D000` for other statements, but its `DROP DATABASE b` succeeded, if its role owned `b`.

**Found by.** A tester of the fixes to SQL, who had not written the code.

**Cause.** `DROP DATABASE` works on the catalog of the database that it drops, and only that one was checked to exist.

**Fix.** The session's own is checked too, and again after any wait for a lock.

**Test.** `databases::a_session_of_a_dropped_database_cannot_drop_another` in `crates/sim/tests/waits`.

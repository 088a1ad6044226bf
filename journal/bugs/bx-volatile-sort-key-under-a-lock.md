# BX. A locking query computes a volatile sort key twice

Status: mended

**How it showed.** Beside PostgreSQL, on four rows, `SELECT nextval('q') FROM t ORDER BY 1 FOR UPDATE` gave 5 to 8 in place of 1 to 4. Release 0.1.0 does so too.

**Cause.** Every output was computed again above the lock, so that it would show the locked version of its row.

**Fix.** A volatile sort key is kept from below the lock. That is safe now that such a statement has one snapshot, and is retried if a row is newer.

**Test.** `tests/sql/postgres/row_locks.slt`.

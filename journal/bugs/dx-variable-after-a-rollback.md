# Dx. A rollback made an application's own variable unknown again

Status: mended

**How it showed.** After `BEGIN; SET LOCAL app.tenant = 1; ROLLBACK`, `current_setting('app.tenant')` got `42704`. PostgreSQL gives an empty string,
as it did here after a commit.

**Cause.** A rollback, whole or to a savepoint, put back the earlier names with the earlier values.

**Fix.** It keeps the names.

**Test.** `tests/sql/postgres/undone_sessions.slt`.

# Dx. After a `FETCH` had failed under a savepoint, every write got `34000`

Status: mended

**How it showed.** `DECLARE`, `SAVEPOINT`, a `FETCH` that fails or times out, `ROLLBACK TO`. Any write to any table then got "the cursor has been closed".

**Cause.** Before a write, each cursor is asked whether it would see it. One that had failed answered with its own error.

**Fix.** Such a cursor is passed over.

**Test.** `tests/sql/postgres/undone_sessions.slt`.

# Dx. An upsert could not propose a key that it had just vacated

Status: mended

**How it showed.** `21000`, where PostgreSQL inserts the row.

**Cause.** Both proposals met the same row before either had changed it.

**Fix.** The later one tries again. A statement that holds its changes back, because it reads a table that its transaction has
written, still gets the error, and stores nothing.

**Test.** `tests/sql/postgres/needless_errors.slt`.

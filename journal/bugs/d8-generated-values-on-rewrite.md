# D8. A rewrite worked stored generated values out again

Status: mended

**How it showed.** After ALTER TYPE a stored 2 became 1.52.

**Cause.** The rewrite admitted each row as if it were new.

**Fix.** A generated column that existed is converted like any other, unless the statement changes what it reads. `USING` is
refused for it, as in PostgreSQL.

**Test.** `tests/sql/postgres/retyping.slt`.

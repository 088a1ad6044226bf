# Dx. An upsert could not propose a key that it had just vacated

Status: mended

**How it showed.** `21000`, where PostgreSQL inserts the row.

**Cause.** Both proposals met the same row before either had changed it.

**Fix.** The later one tries again. Two kinds of statement [were mended later](dx-upsert-needless-cardinality-error.md).

**Test.** `tests/sql/postgres/needless_errors.slt`.

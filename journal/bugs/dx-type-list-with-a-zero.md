# Dx. `oidvectortypes` showed the OID 0 as `???`

Status: mended

**How it showed.** PostgreSQL shows `-`, as `format_type` does.

**Cause.** The function had a fallback of its own, and no test.

**Fix.** It shares that of `format_type`.

**Test.** `tests/sql/postgres/type_lists.slt`.

# Dx. `information_schema.columns` gave no `interval_type`

Status: mended

**How it showed.** It was null for a column of `interval day to second`, so a tool that copies a schema from there lost the fields.

**Cause.** The column was never filled.

**Fix.** It is read off the type's name.

**Test.** The end of `tests/sql/postgres/catalogs.slt`.

# Dx. A recursive query could not extend an array of rows

Status: mended

**How it showed.** The way to find cycles in PostgreSQL's manual, `path || ROW(a, b)`, got `42804`.

**Cause.** The binder knew the fields of the first round's records and not those of the next, and took that for two types.

**Fix.** The fields of records in an array are no part of a recursive column's type.

**Test.** `tests/sql/postgres/recursive_paths.slt`.

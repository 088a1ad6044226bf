# Dx. Some unnamed indexes on expressions got other names than PostgreSQL's

Status: mended

**How it showed.** An index on `((body ->> 'n')::integer)` was `t_expr_idx`, and is `t_int4_idx` in PostgreSQL. So it was with a subscript, an `ARRAY` and a `CASE`.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** The name came from the bound expression, which no longer says how it was written.

**Fix.** `CREATE INDEX` names each key as a select list would. Existing indexes keep their names, and those that `LIKE` copies are named as before.

**Test.** `tests/sql/postgres/rare_results.slt`.

**Cost.** A script that makes such an index, and then uses the name that Ledgerline used to give it, must use PostgreSQL's.

# Dx. A constant that was a key of grouping sets made every equal constant null

Status: mended

**How it showed.** `SELECT 0 AS level, sum(a) FROM t GROUP BY ROLLUP (1) HAVING count(*) > 0` had no total, since the `0` of `HAVING` was null in that row.
Likewise `coalesce(region, 'all')` beside a key `'all'`.

**Cause.** Each part of an expression that equalled a key was made to read that key.

**Fix.** A constant is not. Only the output that is the key reads it, as in PostgreSQL. `tableoid`, and the whole row of a table with no columns, are bound as constants. They still count as columns, in a subquery and its aggregates too, and each mention of a table has its own, in a self-join or across `LATERAL`.

**Test.** `tests/sql/postgres/constant_keys.slt`.

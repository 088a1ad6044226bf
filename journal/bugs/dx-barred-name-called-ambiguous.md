# Dx. A LATERAL reference across a right join got `42P09` for `42P10`

Status: mended

**How it showed.** `twin` failed about once in 36,000 queries, when both sides of a right or full join had a table of one name.

**Cause.** PostgreSQL refuses the left side's table as soon as it finds its name. We first looked for a namesake, and for the column.

**Fix.** The table is refused when its name, or a column of its, is found. The mistakes in an aggregate's parts, too, are now found in
PostgreSQL's order.

`twin` also met two faults of PostgreSQL 15.20 itself, and no longer asks for them. `SELECT DISTINCT a FROM t WHERE a = 0 GROUP BY
ROLLUP (a, b)` loses a row there. And its search for a hint can turn a `42P01` into a `42P10`.

**Test.** `tests/sql/postgres/joins.slt`.

# Dx. Three kinds of mistaken query got another answer than PostgreSQL's error

Status: mended

**How it showed.** `twin`, drawing nothing but queries with a mistake in them, differed on about one in 35,000.

**Cause.** `ORDER BY id RANGE BETWEEN 1 PRECEDING AND 0.5 FOLLOWING` was accepted, since the first offset had made a numeric of the key. The other two
had two mistakes, and we told the later: a value in `VALUES` that cannot be converted, after a malformed literal; and a mistake in a row, before one in the subquery that it is compared with.

**Fix.** Both offsets are held to the key's own type, and the mistakes are found in PostgreSQL's order.

**Test.** The ends of `windows.slt`, `set_operations.slt` and `subqueries.slt` in `tests/sql/postgres`.

**Cost.** A view that was made with such a fractional offset now fails with `0A000`, and must be made again with a whole one.

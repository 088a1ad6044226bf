# Dx. After a subquery's `WHERE`, an output no longer matched the `GROUP BY` or `ORDER BY` that repeats it

Status: mended

**How it showed.** `WITH q AS (SELECT ... WHERE ...) SELECT floor(random() * 3), count(*) FROM q GROUP BY floor(random() * 3)` showed other numbers
than it had grouped by. With `generate_series(1, 2)` in both places it gave each group twice. Only simple queries did so.

**Cause.** Literals are lifted out from the first `WHERE` up to `GROUP BY` or `ORDER BY`, which took in the outer select list. For most outputs the
mismatch is an error, after which the text is run as it was written. One that reads no column, or only grouped ones, passed.

**Fix.** Nothing is lifted from a statement whose last clauses have both a call and a literal that was lifted before.

**Test.** `tests/sql/postgres/drawn_once.slt`.

**Cost.** Such a statement shares no plan with others of its shape.

# Dx. A subquery's rows were numbered in the order of the query around it

Status: mended

**How it showed.** In `SELECT * FROM (SELECT nextval('s'), id FROM t ORDER BY name) q ORDER BY id` the numbers followed `id`, and not `name`. A window over the subquery did the same.
Advisory locks were taken in the wrong order too.

**Cause.** Columns are computed as late as can be, so the outer sort sank below them.

**Fix.** It stays above a column or a set that draws from a sequence, takes an advisory lock or sets something, unless the rows are in that order already.

**Test.** `tests/sql/postgres/drawn_once.slt`.

**Cost.** Under an outer `ORDER BY ... LIMIT`, such a column is worked out for all of its subquery's rows, as in PostgreSQL.

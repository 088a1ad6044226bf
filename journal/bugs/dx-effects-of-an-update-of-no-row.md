# Dx. An `UPDATE` that matched no row still ran the subqueries of its `SET`

Status: mended

**How it showed.** `UPDATE t SET v = (SELECT nextval('s')) WHERE id = 99` drew a number although there was no such row. Likewise it took a lock, or set a variable.

**Cause.** An uncorrelated subquery was worked out first, so that the shards could be sent its value.

**Fix.** If it has effects, the rows are locked first and changed by the coordinator. One without effects still runs first, and
[may raise an error](../../docs/reference/sql.md#writes) that PostgreSQL would not reach.

**Test.** `tests/sql/postgres/effects_of_no_rows.slt`.

**Cost.** Such an update takes one more round trip, and is never blind.

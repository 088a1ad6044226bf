# JX. A joined `UPDATE` failed on a row that it met twice

Status: mended

**Found by** [the search of writes](../search-of-writes.md).

**How it showed.** `SET code = code || 'x'` got `22001`, though one more letter fitted. The join matched each row twice.

**Cause.** New values are worked out before repeats are dropped. If the first change had been sent by then, the second lock gave the changed row.

**Fix.** The lock passes over a row that its statement has written. If routines could tell, it gives the row as the statement first saw it, as PostgreSQL does.

**Cost.** In such a statement, one more read for each batch that has a repeat.

**Test.** `tests/sql/postgres/rows_met_twice.slt`.

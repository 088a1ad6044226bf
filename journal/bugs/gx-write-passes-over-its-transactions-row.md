# GX. A write passed over a row that its transaction and then its routine had written

Status: mended

**Found by** [the search of writes](../search-of-writes.md).

**How it showed.** A transaction inserted a row and then updated it. A BEFORE STATEMENT trigger of that `UPDATE` changed the row too. The `UPDATE` changed nothing, with no error. PostgreSQL gives `27000`.

**Cause.** [An earlier fix](gx-write-passes-over-a-moved-row.md) looks up such a row as of the statement's start, but its reader showed none of the transaction's writes. So the row was missing, or too old to meet the conditions.

**Fix.** It uses the statement's own reader if the transaction had written the table.

**Cost.** None.

**Test.** `tests/sql/postgres/own_rows_beside_routines.slt`.

# JX. A write in `WITH` ran ahead of the routines that it fed

Status: mended

**Found by** a tester of clients.

**How it showed.** A function that summed a table, called for each row of an insert in `WITH`, gave 60, 60, 60. PostgreSQL gives 10, 30, 60.

**Cause.** The write ran to its end before its first row was read.

**Fix.** If any volatile function or BEFORE ROW trigger runs in the statement, the write makes each row as it is read, and the rest at the statement's end.
It still runs ahead if it assigns a unique column, or the statement writes its table twice. Our rows come in another order than PostgreSQL's, so stepping those would give `23505`
to statements that work on both today. Additions to reservable columns that only feed a trigger also run ahead, so as not to lock. PostgreSQL's manual promises no order in any of these.

**Cost.** Such an `UPDATE` or `DELETE` takes two round trips for each row, where it went in batches. Not timed.

**Test.** `tests/sql/postgres/stepped_writes.slt`.

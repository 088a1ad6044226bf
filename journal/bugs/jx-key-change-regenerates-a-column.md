# JX. An `UPDATE` of the key alone changed a generated column

Status: mended

**Who found it.** A review of the code listed it as a lead, and a tester of clients showed it.

**How it showed.** After its function had been replaced, an old bill's stored tax changed with the bill's number. An update of any other column left it.

**Cause.** A row that the coordinator rewrote had all its generated columns worked out again. One that its shard changed had none.

**Fix.** As in PostgreSQL 15, one is worked out again only if an input is assigned, the table has a BEFORE UPDATE row trigger, or the write is an upsert.

**Cost.** None.

**Test.** `tests/sql/postgres/writes_beside_routines.slt`.

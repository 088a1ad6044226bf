# A locking clause gave a row that its statement's routine had changed

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A `WITH` query took jobs `FOR UPDATE`, and a function paid each and removed the other jobs of its invoice. An invoice was paid twice.
In 0.4.0 that happened if the function marked them done. After [another fix](gx-write-passes-over-a-moved-row.md) it also happened if it deleted them.

**Cause.** A locking clause did not ask what routines had changed, and then was given the answer that is meant for a write's own lock. A statement that only locks kept no watch.

**Fix.** A plan says whether a lock is a write's. Any other passes over the rows that routines have changed, as in PostgreSQL. The watch covers locked tables too.

**Test.** `tests/sql/postgres/locks_beside_routines.slt`.

**Cost.** The keys that routines change in a locked table count towards the statement's memory.

# A NOT VALID foreign key on a partitioned table gave a dump that PostgreSQL refuses

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** PostgreSQL 15 stopped the load with `42809`.

**Cause.** It allows no such key, and Ledgerline took one.

**Fix.** It is refused with `42809` here too, except in the load of a dump, since one of 0.4.0 may have it.

**Cost.** A migration that adds such a key must leave out `NOT VALID`. A key that exists needs `VALIDATE CONSTRAINT` before its dump loads into PostgreSQL.

**Test.** `./dev known-bugs a_partitioned_table_takes_no`.

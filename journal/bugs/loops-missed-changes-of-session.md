# A loop missed a changed setting, or made calls for rows that it never fetched

Status: mended

**Found by** a tester of shortcuts (shortcuts-6) and a tester of predicted faults (seams-5).

**How it showed.** From its eleventh row on, a loop's query had the old value of a setting that a partition's trigger had changed. A loop that left at its first row held 100 advisory locks. An `UPDATE` gave every row one token from a `STABLE` wrapper of a volatile built-in function.

**Cause.** The planner searched the bodies of routines for words that change a setting, and did not know of volatile built-in functions.

**Fix.** Those searches are gone. Anything may change the session between the rows of a loop or a cursor, and so may any routine that could make a volatile call, built in or not.

**Cost.** A condition that reads the time zone or a setting is tested at the coordinator in a loop or a declared cursor, unless an index serves it. Over 50,000 rows that took 200 ms, against 19.

**Test.** `tests/sql/postgres/loops_by_cursors.slt`.

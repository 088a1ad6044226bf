# A function that was inlined as a subquery had the wrong rights, settings and checks

Status: mended

**Found by** a tester of shortcuts (shortcuts-4) and a tester of predicted faults (seams-4).

**How it showed.** A role fetched from a routine's cursor, and read a table on which it had no right. A fetch answered by an earlier fetch's settings. `may_pay(2, -5)` was true, though a domain forbids -5.

**Cause.** A scalar function with a query in its body became a subquery of its caller, which PostgreSQL never does. That was judged for the cursor's opener, ran once, and evaluated an argument only if a row read it.

**Fix.** Such a function stays a call.

**Cost.** 1,000 calls that each read a row took 500 ms, against 43.

**Test.** `tests/sql/postgres/inlined_arguments.slt`, and `tests/known-bugs/cases/loops.py`.

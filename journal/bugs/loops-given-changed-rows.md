# A locking loop or cursor was given rows that its transaction had changed

Status: mended

**Found by** a tester of shortcuts (shortcuts-1, 2), a tester of predicted faults (seams-6) and a tester of untraced issues (untraced-5, K21).

**How it showed.** A payout procedure paid 360 where 240 was owed. Its loop had `LIMIT .. FOR UPDATE` at READ COMMITTED, or locked in a `WITH` query or under a window function.

**Cause.** A loop was read in one of four ways, chosen by the shape of its plan. Only two of them passed over changed rows.

**Fix.** [Every loop is read by a cursor](../loops-by-cursors.md). Rows that are locked ahead wait at the locking operator, and their keys are tested as they are fetched.

**Cost.** A locking loop sends its writes before each fetch. 1,000 updates in a `DO` took 329 ms, against 63.

**Test.** `tests/sql/postgres/loops_by_cursors.slt`, and `tests/known-bugs/cases/loops.py`.

# BX. A locking cursor gave rows that were neither locked nor current

Status: mended

**How it showed.** A transaction wrote a table, and declared a cursor `FOR UPDATE` over it with a subquery in its select list. It wrote the table again under a savepoint, and rolled
back to that. Another transaction then changed a row and committed. `FETCH` gave the row as it had been, and held no lock on it, so an update could be lost.
A cursor that called `pg_try_advisory_xact_lock` was wrong in the same way.

**Cause.** Such a cursor locks and reads all its remaining rows before the second write (`sql/src/session/cursors.rs`). The rollback released those locks, and the cursor kept the rows.

**Fix.** A cursor that takes any lock while it reads ahead notes the last savepoint. A rollback to that one, or to an earlier one, closes it.

**Test.** `cursors::nor_one_whose_lock_a_rollback_has_released`.

**Cost.** Its next `FETCH` gets `34000`, where PostgreSQL goes on. See [the other way to that error](bx-cursor-closed-by-a-cancelled-write.md).

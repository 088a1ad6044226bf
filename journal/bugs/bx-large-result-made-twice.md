# BX. A large locking result at READ COMMITTED called volatile functions twice

Status: mended

**How it showed.** `SELECT nextval('s'), ... FOR UPDATE` with over 38 MiB of rows drew two numbers for each, and `WHERE nextval('s') <= 250` gave no rows.

**Cause.** A result that was too large to hold back was dropped, and [made again](../read-committed.md) once its rows were locked.

**Fix.** Each call of a volatile function is noted among the session's effects. A run that has one streams its own result when that grows too large.
If its first comes only after rows were dropped, it gets `54000`. The plan is not asked, since defaults and cascades call functions that it does not show.

**Test.** `one_snapshot::a_result_that_is_too_large_to_hold_back_calls_no_volatile_function_twice`.

**Cost.** Such a statement cannot be retried once it streams, so a row that changes under it then gives `40001`. Spilling the result to disk would avoid that, but coordinators have no scratch files.

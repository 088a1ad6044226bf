# A function in RETURNING corrupted indexes and feeds

Status: mended

**Found by** a tester of clients.

**How it showed.** `UPDATE ... RETURNING f(id)` left a stale index entry if `f` wrote that table, and a feed sent the row's versions out of order. If `f` only read, it saw later rows changed, and an order was shipped three times.

**Cause.** The shards changed a whole batch, and `RETURNING` ran before the later rows' entries and log records followed.

**Fix.** A write that has `RETURNING`, in a statement that calls any volatile routine, is never left to the shards. It goes row by row, which costs a read for each. A routine anywhere else in the write ruled the shortcut out already.

**Test.** `tests/sql/postgres/routines_in_returning.slt`.

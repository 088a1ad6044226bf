# BX. A write that is cancelled under a savepoint can close a cursor that was declared before it

Status: mended

**How it showed.** A transaction wrote a table, declared a cursor over it and set a savepoint. Its next write to that table passed its `statement_timeout`.
After `ROLLBACK TO`, `FETCH` gave `34000`. An error under a savepoint is to undo only what came since. No wrong answer is given.

**Cause.** A cursor must show no later write. If its table had been written before, the shards cannot tell the two apart, so the later write first reads the rest of the
cursor's rows (`sql/src/session/cursors.rs`). A stream that fails or is dropped in the middle of a step cannot go on, so the cursor was closed.

**The first fix, since removed.** The cancelled write has written nothing, so the query can be run again as of the same snapshot (`sql/src/execute/replay.rs`). The cursor keeps hashes of the rows that it has given,
and a second run gives nothing until it has passed over all of those. If it cannot find one, the cursor is closed.

At first a second run could give rows that belonged before those already given: `5, 1, 2, 3, 4, 6` under `ORDER BY`. It did so if a setting in its condition had been changed, or if an unordered `LIMIT` picked other rows.
So a query that asks anything of its session is not run again. One whose rows may depend on the order in which shards answer, as with a limit, a group or a subquery, must begin with the very rows that it gave, in their order.
A cursor that has said that it has no more rows is not touched by a write at all.

**What that left.** A cursor is still closed if it locks rows, calls a volatile function other than `pg_sleep`, depends on a setting (such as the time zone), a role, a system relation or the statement's time, has given more than 4,096 rows before that write, or gives other rows when it is run again. So is one
whose reading fails with an error, and [one that has locked ahead](bx-cursor-gave-rows-that-a-rollback-unlocked.md) under a savepoint that is rolled back to.
To finish the step before heeding a cancel would put that off without bound. Either the reading would have to outlive its statement,
though it borrows the transaction that `ROLLBACK TO` needs, or shards would have to keep a transaction's earlier versions of its own rows.

**Fix.** Shards [keep the earlier versions](../undo-and-cursors.md) that an open cursor reads, so no write touches a cursor.

**Test.** `cursors::so_does_one_that_locks_rows_or_calls_a_volatile_function` and `a_locking_cursor_outlives_a_rollback_to_a_later_savepoint`, in `sim`, and the `savepoints` sideshow.

# BX. A write that is cancelled under a savepoint can close a cursor that was declared before it

Status: open

**How it showed.** A transaction wrote a table, declared a cursor over it and set a savepoint. Its next write to that table passed its `statement_timeout`.
After `ROLLBACK TO`, `FETCH` gave `34000`. An error under a savepoint is to undo only what came since. No wrong answer is given.

**Cause.** A cursor must show no later write. If its table had been written before, the shards cannot tell the two apart, so the later write first reads the rest of the
cursor's rows (`sql/src/session/cursors.rs`). A stream that fails or is dropped in the middle of a step cannot go on, so the cursor is closed.

**What was tried.** Nothing was built. To shield the reading from a cancel would let a slow cursor put that off without bound. Either the reading would have to outlive its statement,
though it borrows the transaction that `ROLLBACK TO` needs, or shards would have to keep a transaction's earlier versions of its own rows.

**Test.** `./dev known-bugs a_cursor_outlives`.

**For users.** Declare the cursor before the transaction first writes its table, or `WITH HOLD`. On `34000`, run the transaction again.

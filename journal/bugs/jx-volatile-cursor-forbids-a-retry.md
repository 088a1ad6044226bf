# A fetch from a cursor with a volatile call forbids its statement's retry

Status: mended, but for effects in a join or a subquery that has begun

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** At READ COMMITTED, a statement that loses a race gets `40001` if its function has fetched from a cursor that calls `clock_timestamp()`. 0.4.0 retried it, and gave a wrong sum.

**Cause.** `engine/src/execute/routine/open_cursor.rs` takes any volatile call for one whose effect a retry would undo.

**Fix.** Before a statement first reads a cursor's query, the query's stream is forked (`engine/src/execute/stream/fork.rs`). A retry goes on from the fork, so it writes,
locks and calls again just what it has undone. That also covers a query that writes, and one with `SKIP LOCKED`.

Three other ways were weighed. Keeping the rows of a merely volatile query would lose a `set_config` or a session's lock. Moving the statement's savepoint past the
fetch would show the statement its own function's writes. Replaying the calls fails whenever an answer differs, as a new balance does.

**What is left.** A query that has not begun can always be forked. One that has can be only through its select list, filters, limits and locks. If its effects are
beneath a join or a set operation, or it has any in a subquery or `WITH`, a statement that fetches more of them and then loses a race still gets `40001`. Nothing wrong is stored.

**Test.** `testing/sim/tests/waits/retried_cursors.rs`. What is left is `./dev known-bugs a_statement_that_fetches_further`.

**Cost.** The input rows of such a fetch are kept until its statement ends.

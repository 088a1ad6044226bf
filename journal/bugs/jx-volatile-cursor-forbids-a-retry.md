# A fetch from a cursor with a volatile call forbids its statement's retry

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** At READ COMMITTED, a statement that loses a race gets `40001` if its function has fetched from a cursor that calls `clock_timestamp()`. 0.4.0 retried it, and gave a wrong sum.

**Cause.** `engine/src/execute/routine/open_cursor.rs` takes any volatile call for one whose effect a retry would undo.

**What was tried.** No fix. The record of effects does not tell harmless volatile calls from others.

**Test.** `./dev known-bugs read_committed_needs_no_retry`.

**For users.** Run the transaction again.

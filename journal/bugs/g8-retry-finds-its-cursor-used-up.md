# G8. A retried statement found its cursor used up

Status: mended

**Found by.** A tester of drivers.

**How it showed.** An `UPDATE` whose function summed a cursor lost a race, was run again unseen, and credited nothing.

**Cause.** A retry closed the cursors that its first run had opened, but left those that it had moved or closed. Nor was the count of unnamed cursors
put back, so a retried transaction's `FETCH "<unnamed portal 1>"` failed.

**Fix.** `Calls::save` and `Calls::restore` put back each cursor and its position, and take `Calls` apart with no `..`. A cursor keeps the rows that
it has read, so its query is not run again. If reading them wrote or locked anything, the retry would undo that and keep the rows, so it is ruled out.
The match on `Service` has lost its wildcard too.

**Test.** `testing/sim/tests/waits/retries.rs`: `a_retried_statement_finds_each_cursor_as_its_first_run_did` and the two after it.

**Cost.** A statement that reads such a cursor and then loses a race is retried only with its whole transaction, and otherwise gets `40001`.
[A later fix](jx-volatile-cursor-forbids-a-retry.md) takes most of that away.

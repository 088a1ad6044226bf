# G1. A payroll procedure paid twice

Status: mended

**Found by.** A tester of drivers.

**How it showed.** After a procedure's `COMMIT`, a plain concurrent update gave the `CALL` `40001`. The client ran it again, as told, and the first
payees were paid twice. `SKIP LOCKED` also got no second look there, so a loop that drained a queue stopped early.

**Cause.** `Effects` had one flag for "no statement may be retried", which only the client's next statement cleared. A `COMMIT`, a `setval` or an
unlock thus ruled out the retry of every later statement of the routine.

**Fix.** Effects are counted, and each statement compares them with its own `Mark`. The same mark lets a routine's statement give back the session
locks that it took, so that it too can be retried. See [the decision](../what-an-error-claims.md).

**Test.** `testing/sim/tests/waits/retries.rs`: `a_statement_after_a_procedures_commit_is_retried_by_itself` and the three after it; the search in
`waits/disturbed_calls`.

**Cost.** None.

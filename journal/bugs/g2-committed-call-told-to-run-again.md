# G2. A call that had committed was told that nothing had

Status: mended

**Found by.** A tester of races.

**How it showed.** A `CALL` whose last statement was `COMMIT` got `40001`, "Nothing was committed", when the oracles then stalled. A conflict above
READ COMMITTED, a deadlock or `pg_terminate_backend` did the same.

**Cause.** Each error was made by code that knew of one transaction, and went to the client as it was.

**Fix.** A procedure's commit of a write is an `Effect`. Every error, fatal or not, passes through `Connection::make_true`, which then turns each code
that means "run it again" into `40003`, and replaces the hint.

**Test.** `testing/sim/tests/waits/retries.rs`: `only_a_call_that_has_committed_nothing_is_told_to_run_again`; the search in `waits/disturbed_calls`,
which loses the oracles at each step.

**Cost.** A serializable procedure that conflicts after a commit gets `40003`, where PostgreSQL gives `40001`.

# Bx. psycopg raised 57P01 from an execute() that committed

Status: mended

**How it showed.** A coordinator was stopped gently. psycopg had been told that its statement had committed, and within the same call sent a
`DEALLOCATE` for its cache of prepared statements. That met the stop.

**Cause.** The error is true of the `DEALLOCATE`, and the driver reports it for the call. PostgreSQL does the same, so this was first taken for no
bug. But only our manual says to run the call again.

**Fix.** For 1 s after a commit, a connection that must end still serves statements that only tidy up: `DEALLOCATE`, `DISCARD`, and the reset of
asyncpg's pool. Any other gets the last words. If one that tidies fails in that second, it gets `40003` (`pgwire/src/connection/dismissal.rs`). The
server cannot see where a call ends, and must tell idle clients `57P01`. So a client that stalls for over a second between the two messages can still
meet it.

**Test.** `testing/sim/tests/waits/retries.rs`: `a_stopping_coordinator_lets_a_driver_tidy_up_after_its_commit` and the next.

**Cost.** A coordinator takes up to 1 s longer to stop. A session that is terminated just after a commit keeps its advisory locks for up to 1 s.

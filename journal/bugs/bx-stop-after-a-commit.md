# Bx. psycopg raised 57P01 from an execute() that committed

Status: mended

**How it showed.** A coordinator was stopped gently. psycopg had been told that its statement had committed, and within the same call sent a
`DEALLOCATE` for its cache of prepared statements. That met the stop.

**Cause.** The error is true of the `DEALLOCATE`, and the driver reports it for the call. PostgreSQL does the same, so this was first taken for no
bug. But only our manual says to run the call again.

**Fix.** For 1 s after a commit, a connection that must end still serves statements that only tidy up: `DEALLOCATE`, `DISCARD`, and the reset of
asyncpg's pool. Any other gets the last words. If one that tidies fails in that second, it gets `40003` (`pgwire/src/connection/dismissal.rs`).

A client that stalled for over a second between the two messages still met it. The server cannot tell such a client from an idle one, so now it closes the
connection with no error, which claims nothing. That is only if its last request committed, and it has tidied before or has a statement named as psycopg or asyncpg names them.
A first try did so for any named statement, and took `57P01` from drivers for which it is true: a story of stopping coordinators caught that.
A connection of asyncpg's pool that has never prepared a statement or been reset was [not recognised at first](first-call-of-an-asyncpg-pool.md).

**Test.** `testing/sim/tests/waits/retries.rs`: `a_stopping_coordinator_lets_a_driver_tidy_up_after_its_commit` and the two about stalls and termination.

**Cost.** A coordinator takes up to 1 s longer to stop. A session that is terminated just after a commit keeps its advisory locks for up to 1 s.
An idle client of those two drivers may find its connection lost, and so not know the fate of its next commit, where it was told `57P01`.

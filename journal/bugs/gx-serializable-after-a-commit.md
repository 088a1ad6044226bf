# Gx. A serializable procedure was said to drop to READ COMMITTED

Status: no bug

**Found by.** A reader of the manual.

**How it showed.** It did not. The manual says that a procedure goes on at READ COMMITTED *unless the session has named a level*, and the list of
known bugs left that out.

**Fix.** None is needed. On 0.4.0 and on PostgreSQL 15 the level was named by `SET`, a connection's option, `ALTER DATABASE` (also after `DISCARD ALL`
and `RESET`), a `SET` inside the procedure, and `SET TRANSACTION` with either chain. Each time the level stayed, and a write skew after the `COMMIT`
was refused.

**Test.** `testing/sim/tests/waits/retries.rs`: `a_procedure_stays_serializable_however_that_was_asked_for`.

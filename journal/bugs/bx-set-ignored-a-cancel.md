# BX. `SET TRANSACTION SNAPSHOT` and `SET ROLE` ignored a cancel while the oracles were down

Status: mended

**How it showed.** With no oracle to answer, either statement went on waiting after a cancel, and past its `statement_timeout`. So did `SET SESSION AUTHORIZATION`.

**Cause.** No statement that controls the session could be interrupted, since a `COMMIT` or a `ROLLBACK` must not be. These wait for a timestamp.

**Fix.** They are interrupted as a query is (`postgres/src/connection/statement.rs`). They change nothing until their wait is over.

**Test.** `containment::a_set_that_waits_for_the_oracle_heeds_a_cancel_and_a_timeout`, with the planted bug `set-past-a-cancel`.

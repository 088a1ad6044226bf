# AX. After a `ROLLBACK TO` had failed, `COMMIT` gave no error, and psycopg reported success

Status: mended

**How it showed.** An application caught a unique violation in a nested `conn.transaction()`, and committed. With one data node killed now and then, 6 of 16,379 transactions that it took for committed were missing.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** `ROLLBACK TO` fails with `40001` if a leader has died under the transaction. PostgreSQL's cannot fail, so psycopg logs that error and goes on.
The block was still failed, and `COMMIT` of a failed block answers with the tag `ROLLBACK`, at which psycopg does not look.

**Fix.** Such a `COMMIT` fails, with the error of the `ROLLBACK TO` (`sql/src/session/control.rs`). A block that its client has simply left failed ends as in PostgreSQL.

**Test.** `savepoints::a_commit_fails_if_its_rollback_to_a_savepoint_has_failed` in `sim`'s `rules`. `a_transaction_that_has_changed_too_much_to_go_back_is_told_so_and_commits_nothing` now demands the error too.

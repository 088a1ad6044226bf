# A LIMIT does not stop a set-returning SQL function

Status: mended

**Found by.** A tester of clients.

**How it showed.** `SELECT pay_due() LIMIT 1` makes three payments, if the function's last query calls a function that pays for each of three rows. PostgreSQL makes one.

**Cause.** `run_sql_body` in `engine/src/execute/routine/sql.rs` reads the last query whole. PostgreSQL reads it a row at a time when the call is in a select list.

**Fix.** In a select list, a last query that calls anything volatile is opened as a cursor. The function is entered again for each row, with its role and settings. Any other is still read whole, which keeps a locking query's retries.

**Test.** `tests/sql/postgres/routine_calls.slt`.

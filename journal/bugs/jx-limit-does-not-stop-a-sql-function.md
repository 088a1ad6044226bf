# A LIMIT does not stop a set-returning SQL function

Status: open

**Found by.** A tester of clients.

**How it showed.** `SELECT pay_due() LIMIT 1` makes three payments, if the function's last query calls a function that pays for each of three rows. PostgreSQL makes one.

**Cause.** `run_sql_body` in `engine/src/execute/routine/sql.rs` reads the last query whole. PostgreSQL reads it a row at a time when the call is in a select list.

**What was tried.** No fix. A call would have to stay open between rows, with its role and its settings.

**Test.** `./dev known-bugs a_limit_stops`.

**For users.** Put the `LIMIT` in the function's own query.

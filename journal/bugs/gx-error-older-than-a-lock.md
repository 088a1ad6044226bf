# A statement was declined by reads that were older than its own lock

Status: mended

**Found by** a tester of the core. 0.4.0 has it too.

**How it showed.** At the default level, one statement summed an account's entries, locked the account and withdrew. It got `23514`, which no client retries, though a deposit had committed before its lock.

**Cause.** Its reads were checked against the lock only if it succeeded. A cursor and `CREATE TABLE AS` did not even bring their errors to that check.

**Fix.** Every error that may come of the data is checked as an answer is, by one function.

**Test.** `default_level::no_error_comes_of_a_read_that_is_older_than_its_statements_lock`.

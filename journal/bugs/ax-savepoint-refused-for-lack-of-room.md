# AX. After a `SAVEPOINT` was refused, JDBC's `autosave` undid the statement before it, and committed the rest

Status: mended

**How it showed.** With `autosave=always`, an application made 372 inserts, caught the `53200` of the next, and committed. 371 rows were stored.

**Found by.** A developer, who followed up a doubt of the tester that found [the like for `ROLLBACK TO`](ax-commit-after-a-failed-rollback-to.md).

**Cause.** JDBC sets a savepoint of one name before each statement, and goes back to that name after any error. Here `SAVEPOINT` is refused when the coordinator is short of memory, or at the 250,001st.
The name then meant the savepoint before the previous statement. Besides, any message can meet `53200`, even a `RELEASE` whose error psycopg overlooks, and `COMMIT` then answered `ROLLBACK` with no error.

**Fix.** Once a `SAVEPOINT` has been refused, `ROLLBACK TO` that name gets the same error. So does the `COMMIT` of a block that this, or any `53200`, has left failed.
Going back to another savepoint recovers the block (`sql/src/session/savepoints.rs`).
The same goes for one that there is no room to prepare under a name, or to bind to a portal. That was missed at first: a tester of drivers and SQL, who had not written the code, lost the last of 4,000 inserts so, with JDBC's `defaultRowFetchSize`.
None of the three statements waits for a turn, so none gets `53000`. A cancel or a timeout can stop one only while it is being parsed, and that is so in PostgreSQL too.

**Test.** `greedy::a_savepoint_that_is_refused_is_not_taken_for_an_older_one_of_its_name` and `greedy::a_commit_fails_if_a_lack_of_memory_has_left_its_block_failed`, in `ledgerline`'s `cluster`,
and `protocol::unlike_postgres::a_savepoint_that_cannot_be_prepared_or_bound_is_not_taken_for_an_older_one`.

**Cost.** After `53200`, `COMMIT` gives an error where PostgreSQL's answers `ROLLBACK`.

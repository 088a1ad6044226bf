# `ROLLBACK TO` does not free a table for a migration

Status: open

**Found by** a tester of SQL, as a lead.

**How it showed.** A transaction first uses a table under a savepoint, and rolls back to that. `LOCK` still waits for the transaction's end. So does `ALTER TABLE`, if it has written any other table.
PostgreSQL lets both go on. The table's rows are freed here too, and so is a `LOCK` or a definition that was rolled back. No answer is wrong.

**Cause.** A rollback keeps the record of which definitions were read (`Premises::go_back_to`), and a change waits for whomever it would fail.

**What was weighed.** Neither was built.

- To stop waiting, and keep the record. The transaction then gets `40001` at its commit, where PostgreSQL commits it.
- To forget the record. Above READ COMMITTED the snapshot stays, so one that goes back to the table after the migration would get `40001` too. The same record also keeps a snapshot from moving
  past storage that an older cursor's routine has yet to read. `local_locks::a_lock_waits_for_a_reader_which_may_go_on_to_write` demands the wait.

**Test.** `./dev known-bugs a_lock_waits_for_no_use`.

**For users.** End the transaction.

# B5. A statement ran at the snapshot that had described an earlier one, and lost an update

Status: mended

**How it showed.** With no fault, two transactions that held one lock in turn took the same ticket. A `PREPARE` or a Parse had come earlier
in the batch.

**Cause.** At READ COMMITTED, the snapshot that was taken to describe a statement was kept for the next one to run. The flag that said so
outlived a commit, and a wait for a lock.

**Fix.** The flag is removed. Every statement at READ COMMITTED takes a snapshot of its own, and so does every description in a running
transaction.

**Test.** `snapshots::a_statement_sees_what_the_last_holder_of_its_lock_wrote_whatever_was_prepared_before`.

**Cost.** Two hops for each statement that a driver parses anew within a running READ COMMITTED transaction. Prepared statements and simple
queries pay nothing.

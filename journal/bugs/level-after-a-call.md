# What followed a committing `CALL` in its pipeline ran at READ COMMITTED

Status: mended

**Found by** a tester of the core, and a tester of SQL.

**How it showed.** Three clients sent batches of a `CALL` that read a balance, wrote it and committed. 180 credits made a balance of 71. A client's own `BEGIN` behind such a call overwrote a deposit.

**Cause.** After its `COMMIT` a procedure goes on at READ COMMITTED. It left that transaction to the session, whose implicit block lasts until Sync. [Letting each call of a batch commit](mx-batch-of-calls.md) brought `executemany` there.

**Fix.** `Session::take_over_from_procedure`. If the procedure's last transaction has done nothing, it is dropped. The next statement then begins its own, which can be retried unseen or given a level.
Otherwise that transaction is raised to the default level, at a new snapshot.

To commit it at the end of the call would be simpler, but PostgreSQL rolls it back if a later statement of the pipeline fails.

**Test.** `tests/known-bugs/cases/batches_of_calls.py`.

**Cost.** One more timestamp for each such call. If a procedure works on after its last `COMMIT`, the next call of its batch cannot be retried, and a conflict there gets `40003`.

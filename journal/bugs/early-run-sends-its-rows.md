# A large `RETURNING` gave its rows twice, or halted its coordinator

Status: mended (clients-1, clients-2 and clients-3)

**Found by** a tester of clients, in 0.5.0.

**How it showed.** At READ COMMITTED, an `UPDATE` by keys called a volatile function and returned 80 MB, just after unrelated DDL. Its tag said 80 rows, and 160 came, half with values that were never stored.
Sent unnamed, or with a timeout, the same statement halted the coordinator with `a reply that was sent cannot be taken back`. So did `START_REPLICATION` behind a Parse with no Sync.

**Cause.** A statement that runs before its snapshot has come must hold its rows until they are proven. That was arranged by setting two fields which made the rule for large results choose to drop them.
A third term of that rule, about volatile calls, chose to send them all the same. A replication command never asked whether earlier answers were provisional.

**Fix.** An early run has a flag of its own, which comes before the rule. A replication command has its batch run in earnest first. If a provisional answer is ever seen all the same, that ends one connection and not the node.

**Cost.** An early run no longer spools the rows that it drops, which nobody read.

**Test.** `tests/known-bugs/cases/provisional_answers.py`.

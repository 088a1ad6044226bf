# Undoing any amount, and cursors over a transaction's own rows

## The problem

A transaction has one uncommitted version of a row at its shard, and overwrites it. Two faults followed.

- `ROLLBACK TO` [failed with `54000`](bugs/bx-rollback-past-its-undo-log.md) once a shard's undo log passed 32 MiB. The log could spill, but a write that
  turned additions into a row read all of it back to rewrite the notes on that row, so it had to stay small.
- A cursor over a table that its transaction had written was read into memory before the next write. If that write was cancelled,
  [the cursor was closed](bugs/bx-cursor-closed-by-a-cancelled-write.md), or run again and compared by hashes.

## Options

Only the last was built. The others were rejected by argument.

| | for | against |
|---|---|---|
| Store a version for each statement, and have a rollback void a range | a rollback of rows is one entry | A spilled row is an ordinary version, and a commit changes one entry. Voided versions would have to be visited at the commit, or known to every reader. Locks must be released row by row anyway. |
| One stored log, ordered by statement and then key | one structure | A cursor looks under every later statement for each row. A loop of `FETCH`, `SAVEPOINT`, `UPDATE` becomes quadratic. |
| The same, by key and then statement | a cursor needs one seek | A rollback scans all that the transaction has spilled. |
| A stack for rollbacks, and a keyed history for cursors | each costs only those who use it | A row that both need is stored twice. |

## What was chosen

**Notes never change.** A note on open additions keeps their sum, and the rollback adds that to the committed row if they have since become
a write. Nothing reads the log back but a rollback, so it needs no bound. Each stored lot names the one before, so memory keeps one name.

**The statement's number was already there.** Every read shows how many write requests its transaction had made at that shard, and a cursor keeps that count from
its opening. So reads did not change on the wire. A write says which counts are still open, and files what it replaces under its own number.
An entry states what was so at a moment. A rollback past that moment closes the cursor, so no entry is ever undone, and the two structures never meet.

A transaction with no savepoint and no such cursor sends one more byte in each write, and allocates nothing. That was not timed.

## Numbers

A million rows of 100 bytes at one shard, in one transaction, on real processes. This was one run of a debug build on a machine with a load of
about 80 on 32 cores, so it shows that the work ends and that memory stays level, and little about speed.

| step | seconds | largest data node's peak, MB |
|---|---|---|
| update all, with no savepoint; roll back; count | 8.6 for the update | 362 |
| update all under a savepoint | 28 | 421 |
| again, under a second savepoint and an open cursor | 48 | 421 |
| the cursor sums the earlier versions | 10 | 421 |
| roll back to the second savepoint | 12 | 455 |
| roll back to the first | 22 | 455 |
| lock all `FOR UPDATE`; roll that back | 15; 12 | 455 |

A change under a savepoint looks its row up once more if the transaction has spilled, and waits for each lot to be logged. Both could go. Neither was measured apart.

## What went wrong

- The planner's list of the tables that a query reads left out a table whose rows are fetched through an index. Reading ahead went by that list too, so by
  reading, such a cursor showed later updates of columns outside the index. The list is now whole.
- Two stories of sizes relied on a large undo log in memory: one to make a transaction too large to split, and one to make a rollback overflow a command.
  They now use locks on long keys, and small notes on rows that have become wide.

# Bx. At READ COMMITTED, some statements that lock still leave out a row of a commit that they show

Status: mended

Mended by [one rule](../read-committed.md): a run that meets a newer row is retried. The tests are in `waits::one_snapshot`. What follows is how it stood before.

**How it showed.** A commit closed an account and opened another with its balance. A cursor `FOR SHARE` waited for it, and gave neither. PostgreSQL does the same, and no
query without a locking clause is affected, nor any other level. But a read is promised all of a commit or none.

**Cause.** The snapshot chooses the rows, and the newest version of each is then judged. Most locking queries [begin again](bx-deleted-and-inserted-elsewhere.md) if that may have left a gap. These do not:

- one that [cannot begin again](bx-too-late-to-begin-again.md), such as a cursor. Nor does that, or one that has begun again eight times, mind [a row that has gone or come](bx-torn-choices-and-absences.md) under an upsert or a write in `WITH`;
- one that has lost 64 such races, or has lost eight and then locked 20,000 rows in its later runs;
- one that reaches its `LIMIT`, or has `SKIP LOCKED`, and so does not ask for all the rows;
- an `UPDATE` or a `DELETE`, and so what it returns.

All four also keep to their snapshot in whatever they read only to choose their rows, and may so give a row that a commit has taken out of that choice. So does a query whose choice is made with a `LIMIT`, `min` or `max`:
to choose again [starved ordinary claims of jobs](bx-claims-that-began-again.md). A query with an `OFFSET` passes over rows by their order in its snapshot, and shows their newer values. No fix for that has been tried. All four may leave out a row of a join that
a commit has given another partner. And the first, the third and any statement that has begun again eight times may miss, in what they read without a lock, a row that one commit added and the next, which they show, has changed.
So may one that makes more than eight changes, and is not the first of its transaction to lock anything, since its shards might be unable to take it back.
Those last two, and one that cannot begin again, may also miss a new row of a commit that only their writes show, or add a value of their snapshot to a reservable column that a later commit has overwritten.

**What is mended.** [A query that has lost eight races, and one that names a single key](bx-short-after-eight-races.md). [One that does not reach its `LIMIT`](bx-limit-that-is-not-reached.md). [One that waits through several commits, or chooses its rows by another read](bx-not-as-of-one-moment.md).

**What was tried.** A fix for each of the other forms was built, run and taken out. The loads ran for 10 s, on a debug build and a busy machine.

*A cursor* was made to fail if it found a gap. Four clients each locked a parent's children with a cursor and replaced them: 931 of 1,296 transactions got `40001`, where none of 969 had.
The level promises that error only in rare races, and PostgreSQL never gives it here. Nor is there another answer. Let a cursor with `ORDER BY id FOR UPDATE` give account 1, and let a commit then close account 2 and open account 0.
The next `FETCH` cannot give 2, which is gone and cannot be locked. It cannot give 0, which is out of order and later than its snapshot. If it gives neither, it shows half of the commit.
To lock every row at `DECLARE` would hold up writers of rows that are never fetched.

*An `UPDATE` or a `DELETE`* was made to begin again, as a query does. That failed `hermitage::pmp_a_write_judges_the_newest_version_only_at_read_committed`, which is how the level is defined, and is also the example in PostgreSQL's manual.
Rows hold 10 and 20, one transaction adds 10 to both, and `DELETE ... WHERE value = 20` waits for it. To see none of that commit it must delete the second row, and to see all of it the first.
A writer that waits and then judges the newest version deletes neither, so the two promises cannot both be kept. The attempt also gave `40P01` in `later_rows::so_is_one_to_which_the_transaction_has_added`.
And 16 clients that each deleted a parent's children and inserted others committed 399 times in place of 1,841, and waited up to 2.9 s in place of 0.2 s.

*A query that has reached its `LIMIT`* was made to begin again too. Without `ORDER BY` it has no need to, since any rows will do. With it, it is a queue, and a worker that has got a job gives it up whenever a rival has replaced another.
Twelve workers did 265 jobs in place of 714. Thirty-two that took the newest job first did 294 in place of 1,299, and one waited 6.4 s for a turn while 199 jobs were free. There the gap is real at every turn, so no closer look would help.

*`SKIP LOCKED`* was made to begin again, and twelve workers did 1,232 jobs in place of 2,044. If it did so only when it ran out of rows they did as many, but a turn took up to 0.6 s in place of 0.1 s.
Neither can make it whole. Let a transfer commit, and let another transaction then lock the credited account. The query must give the debited account and skip the credited one: that is what it asks for.

*A query that always loses* was made to go on, and [starved](bx-short-after-eight-races.md). It was also made to get `40001` after its 65th run, and does then get that beside a single writer, though nothing has failed and the race is no rare one.
No number of runs is enough: a writer that replaces its row during each of them wins each. Only a lock on the range that was searched could keep new rows out. Every insert would have to wait for it,
where row locks are promised to conflict as PostgreSQL's do, and it would deadlock transactions that PostgreSQL lets through.

A tester of the latest fixes found three more forms, for which no fix was built. An addition of a subquery's value to a reservable column stores half a transfer if it loses eight races, which 23 of 37 did beside two or three busy clients,
or if it changes more than eight rows after its transaction has written. And a row that moves between two locking searches by key is lost, if they differ only in a subquery.
A query that chooses by the table which it locks, and only loses rows, does not choose again, since [that is how jobs are claimed](bx-claims-that-began-again.md).

**Test.** `waits::one_snapshot` and `waits::torn_reads`, in `sim`.

**For users.** Audit with a plain `SELECT`, or at REPEATABLE READ. Or lock the rows in one statement, and read them in the next.

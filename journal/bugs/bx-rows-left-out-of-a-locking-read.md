# Bx. At READ COMMITTED, some statements that lock still leave out a row of a commit that they show

Status: open

**How it showed.** A commit closed an account and opened another with its balance. A cursor `FOR SHARE` waited for it, and gave neither. PostgreSQL does the same, and no
query without a locking clause is affected, nor any other level. But a read is promised all of a commit or none.

**Cause.** The snapshot chooses the rows, and the newest version of each is then judged. Most locking queries [begin again](bx-deleted-and-inserted-elsewhere.md) if that may have left a gap. These do not:

- one that [cannot begin again](bx-too-late-to-begin-again.md), such as a cursor. Nor does that, or one that has begun again eight times, mind [a row that has gone or come](bx-torn-choices-and-absences.md) under an upsert or a write in `WITH`;
- one that has lost 64 such races, or has lost eight and then locked 20,000 rows in its later runs;
- one with `LIMIT` or `SKIP LOCKED`, which does not ask for all the rows;
- an `UPDATE` or a `DELETE`, and so what it returns.

**What is mended.** [A query that has lost eight races, and one that names a single key](bx-short-after-eight-races.md).

**What was weighed.** A query that went on until it won could starve for as long as the writers kept on, and held them up too.
A cursor could only fail. Any commit since its `DECLARE` counts, so that would be no rare race, and the level promises no `40001` otherwise.
A queue with `LIMIT`, whose workers each replace a job with its successor, would begin again at every turn, and could starve, though any job will do.
An `UPDATE` or a `DELETE` that began again would take up [rows that PostgreSQL leaves](b9-later-rows.md), and delete what a rival has just put in place of its rows.
Only a lock on the range that was searched could keep new rows out. Every insert would have to wait for it, and it would deadlock transactions that PostgreSQL lets through.

**Test.** `./dev known-bugs a_locking_cursor_at_read_committed_leaves a_locking_query_that_always_loses`.

**For users.** Audit with a plain `SELECT`, or at REPEATABLE READ. Or lock the rows in one statement, and read them in the next.

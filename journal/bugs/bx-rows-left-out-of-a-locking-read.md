# Bx. At READ COMMITTED, some statements that lock still leave out a row of a commit that they show

Status: open

**How it showed.** A commit closed an account and opened another with its balance. A cursor `FOR SHARE` waited for it, and gave neither. PostgreSQL does the same, and no
query without a locking clause is affected, nor any other level. But a read is promised all of a commit or none.

**Cause.** The snapshot chooses the rows, and the newest version of each is then judged. Most locking queries [begin again](bx-deleted-and-inserted-elsewhere.md) if that may have left a gap. These do not:

- one that [cannot begin again](bx-too-late-to-begin-again.md), such as a cursor, or has done so eight times. Nor do they mind [a row that has gone or come](bx-torn-choices-and-absences.md) under an upsert or a write in `WITH`;
- one with `LIMIT` or `SKIP LOCKED`, which does not ask for all the rows;
- one that names a single primary key, whose row was deleted and inserted again;
- an `UPDATE` or a `DELETE`, and so what it returns.

**What was weighed.** No lock keeps a row from coming, so a statement could lose this race for ever: beside two clients that did nothing but replace two of six rows, two audits in five still came out short. And a gap is only suspected: any change to an index that was searched looks like one.
To give `40001` for it would fail ordinary cursors and queues, which the level promises not to. To ask after a single key would add two round trips to every lock on a row that is not there.

**Test.** `./dev known-bugs a_locking_cursor_at_read_committed_leaves`.

**For users.** Audit with a plain `SELECT`, or at REPEATABLE READ. Or lock the rows in one statement, and read them in the next.

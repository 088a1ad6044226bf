# BX. At READ COMMITTED, a statement that locked some of its rows could show or store half a transfer

Status: mended

**How it showed.** A transfer locked only its payer `FOR UPDATE`, and a self-join of both accounts `FOR KEY SHARE` waited for it. The join
showed the debit without the credit. So did a join `FOR UPDATE OF` one account, a subquery beside a locked row, `UPDATE ... FROM`, `DELETE ... USING`,
`RETURNING`, an upsert, `MERGE` and a `WITH` that writes, some of which stored the wrong sum. PostgreSQL 15.20 gives the same answers, but our promise is stronger.

**Cause.** Such a statement judges the newest version of each row that it locks, and reads the others as of its snapshot. So does `FOR KEY SHARE`,
unless a holder of `FOR UPDATE` has changed the row ([B10](b10-for-key-share.md)).

**Fix.** The statement notes the rows of both kinds. At its end it asks the shards which commits have changed the first kind since its snapshot, and if
there are any, whether one of those changed the second (`txn/src/mixed.rs`). If so it [begins again](b24-changed-key.md). Otherwise its answer is PostgreSQL's.
After two such attempts it takes the locks of the last before it takes its next snapshot, so a hot row cannot starve it (`sql/src/execute/judged.rs`).
Nor does it begin again if every column that it read without a lock is the same at the last of those commits. Without that, a cursor over accounts that read their
owners' rates got `40001` every time, beside writers of both tables that never changed a rate. `CREATE TABLE AS`, which was at first left out, is checked like any query.
Reads that only choose the rows, as in `WHERE id IN (SELECT ...)`, do not count (`plan/src/choosing.rs`), [unless the choice itself may be torn](bx-torn-choices-and-absences.md). That was wrong, and [for most queries they now do](bx-not-as-of-one-moment.md).
A statement that [cannot begin again](bx-too-late-to-begin-again.md) gets `40001`.

The snapshot also chooses which rows are locked, so a plain `FOR SHARE` showed a debit and left out the account that the same transfer had opened, or had made match.
A locking clause that reaches no `LIMIT` and has no `SKIP LOCKED` now also begins again, if a commit that gave one of its rows other values, or [deleted it](bx-deleted-and-inserted-elsewhere.md), changed anything else where it had searched.
That is only a suspicion, so after eight runs [the gap must be found](bx-short-after-eight-races.md). A cursor, and a statement that may be too large to take back, keep to the rows of their snapshot, as in PostgreSQL.
So does every `UPDATE` and `DELETE` ([B9](b9-later-rows.md)): the snapshot chooses the rows, and the newest version of each is judged. What that can still show is a [known issue](bx-rows-left-out-of-a-locking-read.md).

**Test.** `torn_reads`, in `crates/sim/tests/waits`; the sideshow `locked-audits`, which catches the planted bug `show-part-of-a-commit`.

**Cost.** At READ COMMITTED, a statement that both reads some rows and changes others at their shards, or upserts them, takes two more round trips. One that locks
its rows first takes them only if one has changed or is missing. If one has changed, the shards also look again through what was read without a lock.
A locking clause whose hot rows come and go may run several times.
A statement that begins again twice may keep a lock on a row that it no longer wants, and [gives way in a deadlock](bx-deadlock-over-locks-taken-again.md). There is a new request between nodes, so their protocol is now version 3.

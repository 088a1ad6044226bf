# Bx. At READ COMMITTED, `ON CONFLICT DO NOTHING` could show or store part of a commit

Status: mended

**How it showed.** A commit closed an account and credited another row. `INSERT ... SELECT ... ON CONFLICT DO NOTHING` waited for it, found the key vacant, and stored the other row's old value.
And `WITH new AS (INSERT ... ON CONFLICT DO NOTHING RETURNING id) TABLE new UNION ALL SELECT id ...` gave no row at all, since it did nothing for a row that its query could not see.
PostgreSQL gives the same answers, but our promise is stronger.

**Cause.** The [check for a torn read](bx-torn-choices-and-absences.md) heard only of the keys of `DO UPDATE`.

**Fix.** A vacant key counts here too. So does a row in the way that the snapshot lacks, if the statement has a write in `WITH` (`sql/src/execute/judged.rs`).
A row that was merely updated does not, since nothing locks it. Nor does any outside `WITH`, where nothing comes of it, so a backfill does not begin again for the rows that others write ahead of it.

**Test.** `torn_reads::an_insert_that_may_do_nothing_sees_all_of_the_commit_that_decided_that`, and the next.

**Cost.** At READ COMMITTED, such a statement that also reads rows takes two more round trips if it inserts, and in `WITH` one more if it does not.
Beside clients that kept deleting their keys, a bulk insert of this kind and a pipelined get-or-create ran about ten times more slowly.

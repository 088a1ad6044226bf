# Bx. At READ COMMITTED, a statement could still act on half a transfer, in three ways

Status: mended

**How it showed.** A commit closed an account and credited its balance to another row. `WITH closed AS (DELETE ... RETURNING n) SELECT` waited for the account,
and showed the money in neither place. An `INSERT ... SELECT ... ON CONFLICT DO UPDATE` stored a sum that lacked it. And `DELETE ... WHERE id IN (SELECT ... FOR UPDATE OF a)`
chose its row by a debit without its credit. PostgreSQL gives the same answers, but our promise is stronger.

**Cause.** The [check for a torn read](bx-key-share-in-a-join.md) left out rows that a change had passed over, keys that an upsert had found vacant, and all reads that only choose rows.

**Fix.** The first count if the statement has a write in `WITH`, the second always, and the third if it has a further locking clause (`sql/src/execute/judged.rs`).
No lock keeps an absent row still, so these count only for a statement that can begin again, and has done so fewer than eight times. Any other gives PostgreSQL's answer.

**Test.** `torn_reads::one_that_finds_an_account_closed_sees_where_its_money_went`; `torn_reads::nor_choose_its_rows_by_half_of_one`.

**Cost.** At READ COMMITTED, an upsert that reads other rows and only inserts takes two more round trips. Twelve workers that each chose a job by a locking join with a row that they all change ran that statement
about twice for each job, and did a fifth to a half fewer jobs. A queue whose locking query reads one table is not affected.

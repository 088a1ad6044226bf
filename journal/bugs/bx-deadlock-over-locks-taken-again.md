# Bx. Transactions that locked in one order got 40P01, beside a statement that had begun again

Status: mended

**How it showed.** At READ COMMITTED, a quarter of the runs of `SELECT ... WHERE open ORDER BY id FOR UPDATE` got `40P01`, beside writers that
also locked by `id`. Beside a statement that took an advisory lock and then a row, a third of the writers that did the same got it. PostgreSQL gives none.

**Cause.** A statement that has [begun again](bx-key-share-in-a-join.md) twice takes the row locks of its last attempt before its next snapshot.
It then held them while it waited for its advisory lock, or for an earlier row that had come to match. The youngest of the cycle failed, whoever that was.

**Fix.** Its advisory locks are taken again too, in their place. And until it ends it is *tentative*: it loses any deadlock, however old it is, and begins again unseen (`shard/src/deadlock.rs`).

**Test.** `torn_reads::one_that_begins_again_takes_its_advisory_lock_before_its_rows`; `torn_reads::locks_that_are_taken_again_fail_nobody_with_a_deadlock`.

**Cost.** Such a cycle holds its rows up until it is found, for up to 200 ms. A write, and a report of a wait, each have one more field in protocol 3.

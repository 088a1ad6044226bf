# B8. An unseen rerun reused numbers that it had drawn under a lock since lost

Status: mended

**How it showed.** After a deadlock that no client saw, the transaction that committed second had the lower number, though both drew under
one lock.

**Cause.** A rerun was given the numbers of its first run, so as to leave no gap. Others might have held the lock, and drawn, in between.

**Fix.** A rerun asks where the sequence stands, and reuses its numbers only if nobody has drawn since. They are then as good as drawn now.
Otherwise it draws again and leaves a gap, as a retry in PostgreSQL does.
The first fix took a statement's own second draw for another's, so a lone client saw gaps. Draws that follow each other without a break now
count as one.

**Test.** `lock_order::a_transaction_that_is_run_again_unseen_draws_again_under_its_lock`; that a lone client still sees no gap,
`snapshots::a_statement_that_is_run_again_unseen_leaves_no_gap_in_a_sequence` and its neighbour;
`lock_order::a_rerun_reuses_no_number_that_is_below_anothers`.

**Cost.** One more request to the sequence's shard, in a rerun that had drawn.

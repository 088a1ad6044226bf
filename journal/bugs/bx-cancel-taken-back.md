# BX. A cancel was lost, and a timeout began again, when a transaction was run again unseen

Status: mended

**How it showed.** An `INSERT` that was waiting for a number from its sequence was cancelled. It went on waiting, and then committed. So did a long `WITH` that wrote one row,
and a query that was waiting for the oracle after its description had been guessed. With `statement_timeout` they ran for twice as long as that allowed, and so did any statement
that lost a race late and was run again. A whole transaction that was waiting for a row heeded a cancel only after a second, and committed if the row came free before.

**Cause.** After any error, a connection takes its provisional answers back and runs their statements in earnest, trusting that the error will come again. A cancel is heeded once, and so did not.
Each run had a timer of its own. A blind commit cannot be dropped, and knew nothing of cancels.

**Fix.** A cancel or a timeout that is taken back stops the first statement of the next run (`postgres/src/connection/rerun.rs`). Each statement at which a run has failed has only the rest of its
time in all later runs. A blind commit that is still waiting to prepare [is woken by a cancel](bx-cancel-heeded-late.md), and gives up as it does when it runs out of patience (`txn/src/blind/commit.rs`).

**Test.** `containment::a_cancel_or_a_timeout_stops_a_transaction_that_arrived_whole`, with the planted bug `take-back-a-cancel`;
`containment::a_whole_transaction_that_waits_for_a_row_heeds_a_cancel`; `containment::a_statement_that_is_run_again_is_given_no_more_time`;
`containment::a_statement_is_given_no_more_time_when_another_fails_a_run_in_between`, with the planted bug `time-only-the-last-failure`.

**Cost.** The `57014` of a transaction that was sent whole may answer an earlier statement than the one that was slow.

# A transaction that was open across `upgrade finalize` lost its outbox rows

Status: mended. Commits from before that moment still do

**Found by** a tester of the operator's tools.

**How it showed.** A row that was inserted and deleted three seconds after finalizing was never sent.

**Cause.** A transaction keeps a change log only if the cluster did so when it began. Nothing looked again at its commit.

**Fix.** It is now checked like a writer of a table that was published meanwhile. If its net changes could hide anything, it gets `40001`.

Before finalizing there is no right way: a node of 0.4.0 neither decodes a log nor drops it, and a refusal would stop programs that run on 0.4.0.

**Cost.** That `40001`, once, for such a transaction.

**Test.** `feeds::a_transaction_that_is_open_as_change_logs_begin_hides_no_row`. `feeds::without_a_log_a_row_that_its_own_transaction_deletes_is_sent` is expected to fail.

# B20. Transactions that all locked one row first could deadlock

Status: mended

**How it showed.** A whole transaction had added to a row, and waited for a later one. Another, sent a statement at a
time, added to the same row, took a third, and then waited to own the first. It got `40P01`.

**Cause.** A whole transaction's addition let the next adder in as if it were already committing, while it still had
rows to lock.

**Fix.** It went with the passing on of rows ([B6](b6-holders-out-of-order.md)). An addition that is sent by itself now
locks its row, unless its column is reservable, and so waits for the whole transaction to end. Two whole transactions
can still add side by side and then wait for each other. Their clients have been told nothing, so the younger is run
again in the ordinary way.

**Test.** `queues::transactions_that_all_update_one_row_first_never_deadlock_though_one_is_sent_whole`.

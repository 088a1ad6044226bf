# BX. A transaction that is sent whole can overrun its timeout by a quarter

Status: mended

**How it showed.** With `statement_timeout` at 4 s, an `UPDATE` of one row that another held got `57014` after 5 s. A timeout is to stop a statement at once (promise 34). `lock_timeout` is late in the same way.

**Cause.** Such a transaction is first tried [blind](../blind-transactions.md), for a quarter of its timeout and a second at most. Only then is it run a statement at a time, each with a full timer (`sql/src/session/mod.rs`).

**What was weighed.** The blind attempt sends all of its statements at once, so its time belongs to none of them in particular. Charged to each, it could time out a statement that had never waited that long,
which is an error without its cause (promise 31). To run nothing blind under a timeout would make every transfer of such an application slower, and its additions to a hot row take turns.

**Fix.** A blind transaction queues for locks only when it goes a statement at a time, which gains little over an ordinary one. Under a timeout it now does that for
50 ms at most (`coordinator/src/blind/in_order.rs`). Its first attempt, which gives the speed, is as it was.

That first attempt could still add a quarter of `statement_timeout` if a shard did not answer, and the wait for a [wave](../../docs/internals/commit.md#waves) was not counted either.
The connection now remembers how long its transaction has tried in vain to commit blind. That is charged to each statement of the ordinary run, less the time that has passed since (`pgwire/src/connection/retry.rs`).
So the first statement that waits pays for all of it, and a later one only for what the first did not outlast. None times out before its client has waited for the whole timeout.

`lock_timeout` is not charged so. A silent shard is no lock, and a session with that timeout waits for no wave.

**Test.** `retries::a_transaction_that_is_sent_whole_times_out_on_time`, which allows 100 ms where the old case allowed 800. `retries::so_does_one_whose_shards_do_not_answer` waited 5.0 s for a timeout of 4 s. No test stages the wait for a wave.

**Cost.** Under a timeout, a transaction that has queued for 50 ms goes to the back of the queue, once. One that meets a held row just after a silent shard has returned has that much less time to wait for the row.

# Locks outlast an acknowledged rollback

Status: open

**Found by** a tester of the core (core-3), in 0.5.0, with one coordinator 80 ms from the leaders.

**How it shows.** After a writer's `ROLLBACK` or error has returned, another session's `SKIP LOCKED` skips the row, and `NOWAIT` gets `55P03`.

**Cause.** `Transaction::roll_back` waits for the release only if the transaction has taken locks on purpose, and an error never waits. A `Finish` has no answer.

**A fix was tried, and taken back.** A rollback or a failed statement sent a `Rewind` to the start to every shard that it had written, and waited up to 300 ms for the answers. That passed the case below, but failed three simulated tests:

- `a_batch_whose_shards_are_silent_times_out_on_time` had its timeout reported 300 ms late. A cancel or a timeout must not wait.
- `a_rolling_restart_fails_no_transaction` counted transactions that found their locks lost.
- `a_calls_effects_happen_once_and_its_error_tells_the_truth` failed at seeds 1 and 8, of 32. A procedure was cancelled while its last step waited for a rival's row. Afterwards that row had the step's balance, though the transaction's earlier step had left nothing. Both runs had crashed the data nodes during an earlier call.

The last failure was not traced, for lack of time. About 500 cancelled calls and savepoints on real processes, with no crash, did not show it, with the change or in 0.5.0. It may be a fault of that change, or an older one that it exposed, such as in a `Rewind` that overtakes a waiting write, which `ROLLBACK TO` also sends. Trace it before trying again.

**Test.** `no_row_is_held_by_a_writer_whose_rollback_or_error_was_acknowledged`, in `tests/known-bugs/cases/released_locks.py`, which is expected to fail.

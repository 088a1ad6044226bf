# record-8. A poller that locked first and read afterwards got `40001`

Status: mended

**Found by.** A tester of clients under faults.

**How it showed.** At the default level, a poll of an outbox failed whenever a row had arrived since the poller asked for its lock: 150 of 345 times under load.

**Cause.** `pg_current_snapshot()` fixed the snapshot where it was, before any read had moved it to the lock's fence.

**Fix.** It first moves the snapshot to that fence, on the same terms as a read does.

**Cost.** None. The poll's own read would have made the same trips.

**Test.** `a_poller_that_locks_first_sees_a_row_that_arrived_after_its_lock_was_asked_for` in `testing/sim/tests/waits/transaction_ids.rs`.

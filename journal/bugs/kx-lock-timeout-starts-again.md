# `lock_timeout` started again at each handover or split

Status: mended

**Found by.** A tester of the core.

**How it showed.** A wait that was bounded at 4 s took 7 to 11 s beside a planned restart or a split.

**Cause.** Each leader counts the timeout from when a write reaches it, and a write that was sent again bore the whole of it.

**Fix.** It bears what is left (`Write::after_waiting`, and `Transaction::write_piece` for a split).

**Test.** `retries::a_lock_timeout_does_not_start_again_at_a_handover`.

**Cost.** Time that a write has spent on earlier rows, or in looking for a leader, then counts against its next wait for a lock.

# I9. A row's later change could have a lower LSN

Status: mended

**Found by** a tester of drivers.

**How it showed.** A sink that keeps the version with the highest LSN kept a stale balance. With eight clients adding to one row, 247 of 800 balances had no higher LSN than the one before.

**Cause.** Changes are numbered with the timestamps just below their commit, and the oracle stamped a batch of commits a nanosecond apart.

**Fix.** A decision says how many records its change log has, and the oracle leaves that many timestamps unused below it. That is a new message, from cluster version 7. A fixed gap needed no message, but would have failed for larger transactions, and have been paid by all.

**Cost.** A few bytes in each such decision. Timestamps only skip, as they do between any two batches, so the models of the commit are unchanged.

**Test.** `feeds::commits_that_are_decided_together_have_rising_lsns_and_counted_xids`, which catches `leave-no-gap-for-changes`; the workload `feed`; `a_later_change_to_a_row_has_a_later_lsn` in `tests/known-bugs/cases/feeds.py`.

# carried-2. `recover` named a time that was seconds too late

Status: mended

**Found by.** A tester of commits and replication.

**How it showed.** `recover` said that the cluster was as it had been at some time. Commits that were acknowledged up to 5.6 s before that were gone. The primary oracle had crashed four times shortly before.

**Cause.** The time was a timestamp printed as a date. Each failover puts timestamps up to 2 s further ahead of the clock, and that lead shrinks by only a tenth of a second each second.

**Fix.** The primary logs its lead at each leap, and `recover` converts every time that it prints or writes. Where a lead is not known, as before cluster version 9, it assumes the longest. See [the times of timestamps](../times-of-timestamps.md).

**Cost.** One log entry at each leap. `recover` first asks every node for its history.

**Test.** `tests/known-bugs/cases/timestamps.py`; `recover_is_told_no_time_that_is_too_late_though_no_lead_was_logged` in `crates/node/tests/stories/clocks.rs`; and the model `testing/model/src/calendar.rs`.

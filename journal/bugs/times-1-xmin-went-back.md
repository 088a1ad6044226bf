# times-1. `pg_snapshot_xmin` went back, so a poller was given rows twice

Status: mended; never released

**Found by.** A tester of the fix for [users-1](users-1-xmin-passed-open-writers.md), which caused it.

**How it showed.** A poller that read from its last `xmin` to the present one got a row twice. It took only a transaction that began before a poll and first wrote after it, or single inserts into a table with a serial column.

**Cause.** A writer held `xmin` at its start, which can be long before its first write. A new leader, which knows no starts, could bring it down to 1.

**Fix.** One row holds the highest `xmin` that has been given out. A call reads it at its own snapshot, answers no lower, and raises it before it answers higher. The caller's own writes count too, as in PostgreSQL, since others rely on its answer. [The options](../open-writers.md#keeping-xmin-from-going-back) has the alternatives.

**What is left.** Answers from before cluster version 9 are not recorded, so the first call after `finalize` [can go back once](xmin-goes-back-once-at-finalize.md). Two calls that overlap are in no order.

**Cost.** A transfer does nothing more. The caller reads one more row, and makes a small commit whenever `xmin` has risen. Those commits take turns on one row. On a debug build and a busy machine, the median call took 2.2 ms against 0.8 ms before, and 17.6 ms against 3.8 ms with 16 pollers in tight loops. That is one run of each.

**Test.** Three stories in `testing/sim/tests/waits/transaction_ids.rs`, one under load while leaders change, with the planted bug `keep-no-floor-under-xmin`. Two mended cases in `tests/known-bugs/cases/transaction_ids.py`.

The story `no_id_is_given_out_that_a_snapshot_has_already_called_ended` stopped catching its planted bug, since its 16 looping pollers queued at the floor and took few snapshots. It has 100 pollers that ask once each, 0.1 ms apart, and the same assertion.

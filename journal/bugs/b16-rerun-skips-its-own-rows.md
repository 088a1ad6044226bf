# B16. A rerun's SKIP LOCKED skipped rows that only its own first run held

Status: mended

**How it showed.** A batch did 120 of 400 jobs and committed, though nobody else had locked any. The same could follow a failover, if the
news of the first run's end was late.

**Cause.** A rerun takes over its first run's locks, but cannot take over spilled rows, and took their holder for a rival. A rerun after a
failure did not know its first run at all.

**Fix.** Every rerun bears the name of its first run, which a handover now keeps too. `SKIP LOCKED`, `NOWAIT` and the `try` locks wait for
an earlier run of their own transaction, which is about to end.

**Test.** `lock_order::a_rerun_skips_no_row_that_only_its_first_run_has_spilled`;
`lock_order::a_rerun_skips_no_row_that_its_interrupted_run_has_yet_to_release`.

**Cost.** Such a rerun may wait 250 ms for its first run to end, or 1.2 s if that news is lost. A bequest has one more field for each
transaction.

# seams-15. A read as of a time lacked commits from long before it

Status: mended

**Found by.** A tester who tried what the causes of other bugs predicted.

**How it showed.** After five failovers of the oracle, `SET TRANSACTION SNAPSHOT` with a time lacked commits from over 8 s before that time. `restore --as-of` and the times that `backup` prints were wrong in the same way.

**Cause.** The time was taken for a timestamp, and timestamps were [ahead of the clock](carried-2-recover-named-a-time-that-was-too-late.md).

**Fix.** A time is converted by the oracle's [calendar](../times-of-timestamps.md), of which a backup keeps a copy after its manifest. That waits for cluster version 9. Before it no lead is known, and a guess could show commits from after the time.

**Cost.** Two round trips to the oracle for a snapshot that is named by a time, and for each round of a following backup.

**Test.** `a_read_as_of_a_time_has_just_the_earlier_commits_though_the_oracle_has_failed_over` in `crates/node/tests/stories/clocks.rs`, with the planted bug `log-no-lead-at-a-succession`; and a story of a restore in `testing/sim/tests/rules/backups/restores.rs`.

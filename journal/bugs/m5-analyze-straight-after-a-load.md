# M5. `ANALYZE` returned before the statistics were there

Status: mended

**Found by** a tester of the known issues.

**How it showed.** After a load of 300,000 rows and an `ANALYZE`, `pg_stats` had no rows for the table.

**Cause.** A client hears of its commit before the shards do, so the sample could lack the load. A sample that was known to have missed a load also counted as fresh for a while.

**Fix.** An `ANALYZE` first waits for the commits that are under way at the shard, and such a sample is never fresh.

**Test.** `tailored_plans::analyze_straight_after_a_load_sees_all_of_it`.

# KX. A `NOT EXISTS` between two large subqueries did not end

Status: mended

**Found by** a trial of large queries.

**How it showed.** Planned without statistics, it scanned one side again for each row of the other.

**Cause.** Only a lookup by a key could turn to hashing once its left side proved large.

**Fix.** [Any lookup that reads much of its side turns after four rows](../planner.md#lookups-that-no-key-helps), to a join that can go to disk.

**Test.** `tailored_plans::a_join_that_no_key_helps_reads_each_side_a_few_times_though_it_has_no_statistics`.

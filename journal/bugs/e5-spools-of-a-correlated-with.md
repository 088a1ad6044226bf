# E5. A WITH query inside a correlated subquery ran its coordinator out of memory

Status: mended

**How it showed.** With 120,000 outer rows, and 300 rows of the WITH query for each, the coordinator passed 2 GiB.

**Cause.** Those rows were kept for each outer row until the statement ended, and each lot was too small to be counted.

**Fix.** A statement keeps the latest thousand or so lots of each WITH query, and any that is being read. One with effects must
not run twice, so all of its lots are kept, and the watch on the process (E6) bounds them.

**Test.** `greedy::what_can_be_done_a_little_at_a_time_stays_within_memory`.

# E7. Batches of unknown size ran coordinators out of memory

Status: mended

**How it showed.** Three statements each passed 2 GiB: 256 rows of 9 MB found by an index, 30 series of very long numbers, and
1,000 keys that shared a value of 4 MB.

**Cause.** Each batch was bounded by its rows, and not by its bytes.

**Fix.** Set-returning functions end a batch at 4 MiB. The making of keys can be paused. That, and rows whose width is known only
once they have come, are stopped by the watch on the process (E6), with `53200`.

**Test.** `greedy::what_can_be_done_a_little_at_a_time_stays_within_memory` and
`greedy::what_nobody_counts_fails_its_statement_before_it_fills_the_coordinator`.

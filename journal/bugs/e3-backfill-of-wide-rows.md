# E3. CREATE INDEX on rows of 100 KB ran one coordinator after another out of memory

Status: mended

**How it showed.** On 16,500 such rows the coordinator passed 2 GiB. Another then adopted the build.

**Cause.** The backfill gathered 16,384 whole rows whatever their size, and read them all a second time.

**Fix.** It gathers no more than 8 MiB.

**Test.** `greedy::what_can_be_done_a_little_at_a_time_stays_within_memory`.

**Cost.** A build on wide rows records its progress more often.

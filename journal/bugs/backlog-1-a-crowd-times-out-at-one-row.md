# A crowd at one row timed out onto the plain route

Status: mended

**Found by** testers of limits and of untraced bugs, as a lead.

**How it showed.** `idempotent` under Zipf's law made 1,158 transfers a second with 16 clients, and 426 with 2,000. At one merchant it fell from 1,066 to 196.

**Cause.** All of the clients queued at the shard. Each gave up after a second, lost its place, and after four tries took the plain route, which holds the row for longer.

**Fix.** Four write sets of each commit queue wait at the shard for a row that they need to themselves. The rest wait in order at the row's door, holding nothing.

**Cost.** `pg_locks` does not show those at the door. The row still serves one such transaction at a time.

**Test.** `doors::a_crowd_of_exclusive_writers_at_one_row_stays_on_the_fast_path`.

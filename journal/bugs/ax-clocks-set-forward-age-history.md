# AX. Clocks that are set forward while all the oracles restart end history early

Status: mended

**How it showed.** All three oracles were restarted, with their wall clocks ten minutes ahead. A snapshot that was a minute old then got `72000`, though the retention is five minutes (promise 47).
No wrong answer is given.

**Cause.** History is aged by timestamps, which follow the oracles' clocks. A [leap is discounted](ax-recover-aged-snapshots.md) by an oracle that saw it happen, or whose own clock is behind it. Here none did, and none is.

**What was weighed.** To the oracles this is just an outage of ten minutes. They could count no time at all while they were down, and keep history for a whole retention after each start,
but then a cluster whose oracles kept restarting would reclaim nothing. That was not built.

**Fix.** A data node that kept running sees the timestamps gain on its own monotonic clock. It tells each safe-point service that has just started where they would otherwise be, and that discounts the leap (`Witness` in `shard/src/gc/leaps.rs`).
It uses the request that it already had, which an older oracle takes for an idle node's.

**What cannot be done.** If every data node restarts too, no clock ran through the gap, and it is an outage in every respect.

**Test.** `clocks::clocks_that_are_set_forward_while_the_oracles_restart_age_no_snapshot`, with a planted bug.

**Cost.** A data node hears the time only once in a round, so it reports no leap of under 15 s.

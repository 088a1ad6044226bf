# AX. Clocks that are set forward while all the oracles restart end history early

Status: open

**How it showed.** All three oracles were restarted, with their wall clocks ten minutes ahead. A snapshot that was a minute old then got `72000`, though the retention is five minutes (promise 47).
No wrong answer is given.

**Cause.** History is aged by timestamps, which follow the oracles' clocks. A [leap is discounted](ax-recover-aged-snapshots.md) by an oracle that saw it happen, or whose own clock is behind it. Here none did, and none is.

**What was weighed.** To the oracles this is just an outage of ten minutes. They could count no time at all while they were down, and keep history for a whole retention after each start,
but then a cluster whose oracles kept restarting would reclaim nothing. That was not built.

**Test.** `known_bugs::clocks_that_are_set_forward_while_the_oracles_restart_age_no_snapshot`, in `node`, which is expected to fail.

**For users.** Correct the oracles' clocks while at least one of them runs. On `72000`, start again from a newer snapshot.

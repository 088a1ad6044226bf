# A cold copy stayed down beside a coordinator that kept running

Status: mended

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** Every folder was put back, and `status` advised a forced recovery.

**Cause.** The coordinator told the oracles how far their logs had got, so they waited. Only a primary can tell it that it has outlived a restore.

**Fix.** An oracle that has its disk goes by the data nodes alone. An empty one still heeds coordinators.

**Test.** `reckoning::a_coordinator_that_has_heard_of_later_commits_keeps_no_cold_copy_from_serving`, with a planted bug. Four stories in `cold_copies` had relied on this outage to bring on a recovery. They now lose two oracles for that.

**Cost.** A coordinator no longer shows up two oracles on old disks. Data nodes that kept running hear the same positions, and still do.

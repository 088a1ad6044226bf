# AX. A coordinator that only evicted oracles know of reads stale rows

Status: open

**How it showed.** Two oracles were given up with `recover` while they still ran, against its instructions. A coordinator that had first joined through
those two, after they were cut off and before the recovery, goes on taking their timestamps. It reads about a minute in the past, and misses acknowledged commits. So does a known coordinator for as long as the
last oracle reaches it by no way at all. Neither [commits below a later version](a19-commit-below-a-later-version.md).

**Cause.** A data node serves any snapshot above its horizon, and a request does not say which oracles issued it.

**What was tried.** The leader of the restored map [goes to every coordinator that it lists](a18-timestamps-from-evicted-oracles.md), by way of the data nodes if need be.
That cannot find one that it does not list, and a coordinator asks the data nodes for their map only as it starts. Refusing old timestamps at the shards would also refuse honest reads of history, and would stop working once the
new oracle has drifted back to the clock. What is left is for every request, relayed or not, to name the map that its sender goes by.

**For users.** Switch the lost oracles off before `recover`, as it asks. If they did run on, stop them and restart the coordinators.

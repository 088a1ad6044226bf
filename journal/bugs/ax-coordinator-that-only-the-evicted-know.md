# AX. A coordinator that only evicted oracles know of reads stale rows

Status: open

**How it showed.** Two oracles were given up with `recover` while they still ran, against its instructions. A coordinator that had first joined through
those two, after they were cut off and before the recovery, went on taking their timestamps. It read about a minute in the past, and missed acknowledged commits, for as long as it ran.

**Cause.** A data node serves any snapshot above its horizon, and a request does not say which oracles issued it. The leader of the restored map
[goes to every coordinator that it lists](a18-timestamps-from-evicted-oracles.md), but could not find one that it does not list.

**What is mended.** A coordinator that has joined now asks one data node after another, twice a second, until one has the version of the map that admitted it or a later one. A recovery finds
that version there, and so lists the coordinator. If the answer is a restored map, the coordinator goes by it (`placement/src/client.rs`). The test is
`last_map::a_coordinator_that_only_the_evicted_know_learns_of_the_recovery_from_a_data_node`, with the planted bug `take-admission-on-trust`. It costs one more copy of the map at each start of a coordinator.

**What is left.** A coordinator that was cut off from the data nodes too during the recovery reads stale rows from when it reaches them again until its next question is answered, or the last oracle's next
search finds it. So does a listed one for as long as the last oracle reaches it by no way at all. None [commits below a later version](a19-commit-below-a-later-version.md).
Refusing old timestamps at the shards would also refuse honest reads of history, and would stop working once the
new oracle has drifted back to the clock. A full fix needs every request, relayed or not, to name the map that its sender goes by.

**Test.** `./dev known-bugs a_coordinator`.

**For users.** Switch the lost oracles off before `recover`, as it asks. If they did run on, stop them and restart the coordinators.

# AX. A coordinator went on reading and committing at two copies that `recover` had given up

Status: mended

**How it showed.** Two of a shard's three nodes were cut off from the oracles, the third copy and the operator, but not from one coordinator. After `recover` that coordinator
had the new map, and yet read the old rows and had its commits acknowledged by the evicted pair. No other coordinator ever saw them.

**Cause.** A router keeps to a shard's leader for as long as that answers, and the pair still had one.

**Fix.** An eviction begins a [generation](ax-coordinator-that-only-the-evicted-know.md). A router then forgets which replicas it was asking, and follows no hint to an evicted node.
The oracles' answers bear the generation too, so a coordinator that has yet to get the map gets no snapshot with which to read.

**Test.** `generations::a_coordinator_reads_and_commits_nothing_at_two_evicted_copies_that_still_have_a_leader`, with the planted bug `keep-to-an-evicted-leader`, and the story after it.

**Cost.** That of a generation.

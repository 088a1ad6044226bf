# A18. A coordinator took timestamps from two evicted oracles that still ran, though it reached the survivor

Status: mended

**How it showed.** It read a minute in the past, and missed acknowledged commits, for as long as the two ran.

**Cause.** A node keeps to the leader of the map and to the primary for as long as they answer, and the evicted pair had both. Even once it had
the new map, the oracle's client kept its primary.

**Fix.** The leader of a restored map goes to every node that has not come to it, until each has that map. The client then heeds no oracle that
the map does not name, even for a request that is under way. `recover` lets the last oracle issue timestamps only once every node that it can see has
the map, and otherwise names the one that has not. Comparing terms would have helped only a client that happened to ask the survivor.

A coordinator that reaches neither the survivor nor the operator went on reading stale rows from the data nodes. So that leader also goes by way of those,
and `recover` gives it 5 s to find a coordinator that does not answer. One that started later could still join through the evicted, and stay with them. So a
coordinator now asks the data nodes whether the map that admits it has been restored since, and a data node asks its own disk. [Generations](ax-coordinator-that-only-the-evicted-know.md) cover
the coordinator that none of this reaches in time.

**Test.** `last_map::a_coordinator_that_reaches_the_last_oracle_leaves_the_evicted_that_still_run`, with the planted bug `keep-to-an-evicted-primary`;
`last_map::a_coordinator_that_reaches_only_the_evicted_is_told_by_way_of_a_data_node`, with `know-no-relays`;
`last_map::a_coordinator_that_starts_while_the_evicted_still_run_waits_for_the_last_oracle`, with `join-through-the-evicted`.

**Cost.** While a coordinator is down, recovering the oracle takes up to 5 s longer. A coordinator's start takes one more round trip.

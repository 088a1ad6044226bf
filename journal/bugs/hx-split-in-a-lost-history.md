# `recover` erased a child, or could not join two histories, if a shard split in the lost one

Status: mended. Nothing is erased under any cluster version, and `recover` serves from version 7. [What remains](../two-maps.md#what-remains) is loud, or is a gap in the file of discarded commits.

**Found by** a story of recovery, in which the balancer happened to split a shard. The erasure was suspected by reading, and then reproduced.

**How it showed.** The oracles went on from old folders while the nodes of a shard that had split were away. Those did not start, and `recover` gave up.
If the oracles' map had meanwhile passed their version, as after some coordinators had joined, they did start. `recover` then had **all three erase the child**, with its rows from before the histories parted.
A running node that had only been cut off applied the other history's changes to its own map. A shard that had moved in the lost history could not be recovered either.

**Cause.** A node took a map with a higher version for the successor of its own. A recovery skips 10,000 ids, so that map then called the child abandoned.

**Fix.** Maps are compared by their fingerprints, and a node keeps its own until `recover` has merged the two. See [two maps](../two-maps.md).

**Test.** The stories in `two_maps`, with four planted bugs, and the model of the same name. Without the fix, `a_map_with_a_higher_version_that_never_knew_a_child_erases_none` fails with "data-4 erased the child".

**Cost.** About 12 bytes in each answer to a data node's heartbeat. An operator's split is refused while most nodes of any shard are away. A child that was given up while its node was down keeps its space until every shard is served.

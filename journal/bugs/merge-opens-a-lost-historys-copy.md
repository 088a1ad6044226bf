# After two maps were merged, a lost history's copy led a shard that the other history served

Status: mended. No release had the merge.

**Found by** a tester of that day's fixes.

**How it showed.** Two of a shard's three folders went back with the oracles, and were vouched for. The third had split, or taken part in a drain. `recover` stopped the cluster and then failed, and that node erased its copy of the child.
If both histories had given a child the same id, `recover` succeeded, but that node halted.

**Cause.** [The merge](../two-maps.md) left such a shard as the oracles had it. But the third node then opened its own copy, whose log had the same terms and was longer. The stories had only shards that lay wholly on one side.

**Fix.** A node whose map has been merged first erases each copy whose shard it sees served without it, and is refilled. The same goes for a copy with the id of a child that is being founded, once every slot is served. `recover` waits for that.

**Test.** The last two stories of `two_maps`, with a planted bug.

**What remains.** If the lost history changed nothing in the map, there is no merge, and such a copy is opened as before. That takes a `vouch` for old disks, which the manual forbids. No harm was seen.

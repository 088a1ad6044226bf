# AX. After a forced recovery, coordinators routed to a shard that no longer existed

Status: mended

**How it showed.** `./dev sim --seed 3070 --fault disaster`: two of a shard's disks were lost 15 ms after it split, and the third copy had missed that. `recover` undid the split, and from then on every transfer got `40001`.

**Cause.** The coordinators had heard of the child from its parent. They outlive a recovery, and a route could only narrow.

**Fix.** A router forgets a child that the map has abandoned.

**Test.** That seed, in `testing/sim/tests/failed-seeds.txt`. No story stages it, so a change to the simulator's draws would lose it.

# A drain that lost its only heir crowded a zone

Status: mended

**Found by** a reading of the balancer.

**How it showed.** The only other node of a drained node's zone died. A minute later it was given up, and the drain put two of a shard's replicas in another zone, with no `--force`. That zone's loss then stopped the shard.

**Cause.** Only the command judged the spread, as it began. The map does not record whether a drain was forced.

**Fix.** As the map's leader gives a node up, it first calls off each drain that would crowd a zone or a machine only for that reason. A command with `--force` then orders its drain again.
Recording the force in the map would have needed a new format.

**Cost.** A forced drain whose command has been interrupted is called off too.

**Test.** `a_drain_that_loses_its_only_heir_goes_on_only_by_force`, which catches `drain-with-no-heir`.

# An oracle's restart stopped the cluster while half the data nodes were down

Status: mended

**Found by** a tester of recovery.

**How it showed.** A zone with half the data nodes was down, and an oracle restarted. Nothing committed until `vouch`. 0.4.0 went on.
A data node's restart stopped its shards likewise, if the zone had gone down with an oracle and that oracle's replacement.

**Cause.** Since 122933e4, a restarted replica read the [register](../reinstatement.md) from most of its keepers. One zone may hold half of them.
It may also hold most, and then a read could have been answered by old disks alone.

**Fix.** A read needs most of the nodes of any one shard, or of the oracles that hold their groups. So it can be made whenever anything can serve.
A new node may be named for a shard at once. So each keeper reads the register as it starts, and a new data node answers nobody until then.

**Cost.** If fewer than most keepers answer, a read waits 600 ms for the rest. An oracle that restarts beside a demoted one waits if no shard has most of its nodes up.

**Test.** The model `register`. In `crates/node/tests/stories/zones.rs`, `the_rest_restart_though_the_zone_that_is_down_has_half_the_data_nodes_or_more`
and `a_data_node_restarts_though_the_zone_went_down_with_an_oracle_and_its_replacement`. Both catch `read-from-most-keepers`.

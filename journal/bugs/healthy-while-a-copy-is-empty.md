# `status` says healthy while a wiped node's copy of a moving shard is still empty

Status: open

**Found by** the last power cuts of 0.4.1, on bd428135, with seed 110876, in round 11 of 20. 0.4.0 has it too.

**How it shows.** A data node returned on an empty folder. While it was being refilled, two of its shards began to move, and the cluster was then called healthy. In a later power cut another node stayed away, so those shards had one whole copy.
`vouch --all` rightly refused, and asked for that node or for `recover`. That breaks promises 67 and 68, since the manual tells operators to go on once the cluster is healthy. `node may-stop` is not fooled.

The harness stopped there, so that round's commits were not looked for. The ten rounds before it lost nothing.

**Cause.** `Survey::waiting`, in `placement/src/diagnosis.rs`, excuses any replica that is being filled if its shard is moving, and not only the newcomer.
A first guess was that a sound voter had fallen behind the [smaller log of a small disk](kx-no-room-after-a-drop.md). These nodes had the least size of log anyway.

**Fix.** None has been tried, since it was found by the checks of the release. Only a replica that is not yet a voter should be excused.

**Test.** `a_cluster_is_not_healthy_while_a_wiped_copy_of_a_moving_shard_is_refilled` is expected to fail.

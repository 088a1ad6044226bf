# `status` says healthy while a wiped node's copy of a moving shard is still empty

Status: mended

**Found by** the last power cuts of 0.4.1, on bd428135, with seed 110876, in round 11 of 20. 0.4.0 has it too.

**How it shows.** A data node returned on an empty folder. While it was being refilled, two of its shards began to move, and the cluster was then called healthy. In a later power cut another node stayed away, so those shards had one whole copy.
`vouch --all` rightly refused, and asked for that node or for `recover`. That breaks promises 67 and 68, since the manual tells operators to go on once the cluster is healthy. `node may-stop` is not fooled.

The harness stopped there, so that round's commits were not looked for. The ten rounds before it lost nothing.

**Cause.** `Survey::waiting`, in `placement/src/diagnosis.rs`, excuses any replica that is being filled if its shard is moving, and not only the newcomer.
A first guess was that a sound voter had fallen behind the [smaller log of a small disk](kx-no-room-after-a-drop.md). These nodes had the least size of log anyway.

**Fix.** A replica that is being filled is excused only if its shard has its full number of complete replicas without it.

| not chosen | why |
|---|---|
| Excuse no replica | Every move would turn a sound cluster `degraded`, and page whoever is on call. |
| Excuse only a replica that is not a voter | A report does not say who votes, and a new field would work only after the next upgrade is finalized. The two rules differ only for the few log entries between a newcomer's catching up and its promotion. |

The power cuts then passed three times of three, with 5 first starts and 20 rounds each: with seeds 110876 and 7, and unseeded. That was on a debug build at a load of 30 to 57, with the images on tmpfs.

**Test.** `a_cluster_is_not_healthy_while_a_wiped_replica_of_a_moving_shard_is_rebuilt`, whether the wiped node leaves or stays, and `a_cluster_stays_healthy_while_a_move_fills_an_extra_replica`.

# The cluster map, and founding a cluster exactly once

## The problem

An empty disk means one of two things: the cluster is new, or the disk is lost. The first calls for
starting a Raft group afresh. After the second, that would serve an empty shard as if it were the
truth, or issue old timestamps again. A node cannot tell which from its own disk, so something else
must, and that something must itself survive a lost disk. The oracles have it worst: they must agree
on a cluster before they have a Raft group to agree with.

## What we chose

**A charter, then a map.** The charter is the cluster's id and the three oracles' names and
addresses. Only the oracle with the lowest address writes one, only when `init` asks, and only if
*both* others have just said that they have none. The others copy it. An oracle that has lost its disk
copies it by the very same code, so recovery is run at every founding. The rule is one pure function,
`node::charter::next_step`. Everything else is an entry in the map's Raft log, where of two racing
changes the first stands. So `init` holds no state, and is safe to repeat or to race.

**One fact ends the founding.** When every shard and the oracle have committed an entry, the map logs
that the cluster is *established*. Before that, coordinators serve nothing, so an empty group may start
afresh. After it, an empty group waits and says that its data is lost. Oracles also note the fact in
their charter, since their own groups cannot look it up in the map.

**A join is a confirmed read.** The leader has a majority confirm its term first. Otherwise a deposed
leader could hand a wiped node a map from before the cluster was established. Later versions come with
heartbeats, unconfirmed: they are committed, and a node takes only newer ones.

**The leader calls an applicant back** at the address it advertises, and compares boot ids. That one
call catches a wrong `--advertise` and a second process posing as a running node. Whether a coordinator
has stopped, so that its name may move, is settled the same way, with no timer.

**Status is gathered by whoever asks.** It asks all three oracles, and then each node of which none has
a report under a second old. So the path that works with no leader, or before `init`, is the only path.

**The layout is a ring.** Nodes of one machine are dealt as far apart as they can be, and a shard takes
its leader and the next two nodes on other machines. Property tests show that leaders differ by at most
one between nodes, and that copies use as many machines as they can. Unless one machine of several has
over a third of the nodes, replicas too differ by at most one, and a node has at most four peers.

## Set aside, by argument only

- *`init` draws the id and sends it to each oracle.* Two racing commands could each reach a different
  oracle first, and leave them split.
- *A majority of empty oracles may found.* Two lost disks and a partition would make a second cluster.
- *A flag for each shard instead of one for the cluster.* Nothing is served until all are set, so they
  would say no more. Shards made later, by splits, will need a rule of their own.
- *Data nodes keep the map on disk.* They could then reopen their shards while the map has no leader.
  But the map and the oracle live on the same three nodes, and with no oracle nothing commits anyway.

## What failed

Every call first had three seconds' patience. With 2% of frames lost, 5% repeated, 5% late and 0.5%
reset, `init` did not finish in 20 s on 190 seeds of 500: one lost heartbeat silenced a node for three
times as long as its last report stood, and the layout needs every data node's report at once. With
600 ms (2 s for a join), it finishes on all 500.

## Figures

In the simulator, with 0.1 to 0.5 ms one way, so these count waits and messages and not CPU:

| data nodes | shards | `init` takes | most shards led by one node | idle frames/s for each node |
|---|---|---|---|---|
| 3 | 6 | 0.68 s | 2 | 51 |
| 10 | 20 | 0.78 s | 2 | 81 |
| 100 | 200 | 0.89 s | 2 | 93 |
| 300 | 600 | 0.78 s | 2 | 94 |

## Limits

- A data node or oracle keeps its name and address until it is removed ([membership.md](membership.md)).
- Founding needs all three oracles and every data node that was given a shard.
- How the map reaches many nodes, and stays out of the way of timestamps, is in `thousand-nodes.md`.
- If all three oracles lose their disks, the map is gone. `init` would then found a new cluster, whose
  oracles refuse the old data nodes' folders, leaving them untouched.
- Nobody is authenticated: whoever can reach a node's port can join, found or vouch.

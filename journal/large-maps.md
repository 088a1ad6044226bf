# A map for four petabytes

**The problem.** A year of Quillpay is about 4 PB, counting three copies. Shards were halved at 32 GiB, so the map's 8,192 were used up in six weeks. After that no hot shard could be split.

## More shards, or larger

| on 64 nodes | shards | copies on a node | one shard |
|---|---|---|---|
| more | 65,536 | 3,072 | 20 GB |
| **larger** | 2,048 | 96 | 650 GB |

Each copy is ticked ten times a second, is in every heartbeat, and thins its leader's batches. In 0.2.0, three nodes made 15,300 transfers a second with 3 shards, 13,200 with 96, and about 8,400 with 384.
More shards would need idle groups to sleep, and hashing leaves none idle.

A larger shard costs only a longer copy, and [copies now resume](refills.md). It is still 1% of its node, which is far finer than the balancer's 12%.
So the limit grows with the data, to keep at most 64 shards for each node and three quarters of the map. Shards are then never split for size again, so no huge one has to be.

## The balancer alone

`cargo test -p placement four_petabytes -- --nocapture` grows a cluster to 4 PB, and then loses a node.

| nodes | shards | each | the map | moves at once | nodes that take copies | waves |
|---|---|---|---|---|---|---|
| 64 | 2,048 | 651 GB | 41 kB | 12 | 9 | 15 |
| 256 | 4,096 | 326 GB | 90 kB | 12 | 10 | 8 |
| 1,000 | 4,000 | 333 GB | 110 kB | 8 | 9 | 5 |

## In the simulator

`crates/node/tests/stories/year.rs` runs real nodes, splits and snapshots, with one byte for each 64 MiB.
CI runs it on five nodes. With `YEAR_NODES=64`, 4,400 TB came to 2,486 shards, with at most 125 copies on a node. A lost node was then replaced, and every row was there.

# Sizes of different ages

**The problem.** On 64 data machines, the balancer split 11 even shards while accounts were loading. Shards never merge, and each costs packets.

**The cause.** The gauge smoothed requests, but took sizes from each leader's latest report. Those are up to half a second apart, and more for a starved node.
Five seconds into a load, that alone exceeds the tolerance of 12%. A test with 12 equal shards, three of them reported 1.5 s late, planned two splits.

| option | |
|---|---|
| Do nothing while the cluster grows fast | A load of hours would never be balanced |
| Judge each shard's share of all bytes, as for requests | Before the load, the catalog's shard has nearly all of them |
| **Take a shard to have its slots' share of the median total, if that lies between the quartiles of its own last ten sizes** | Chosen. The allowance is about 3 s of its growth, so it vanishes at rest |

Only the last was built. Sizes are now some 5 s old when they are judged. The test plans no split, whenever the load begins, and still acts on a shard that grows twice as fast.

The fleet's run was not repeated for this. Its 71 splits with a billion accounts may have had another cause, such as hot rows.

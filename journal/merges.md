# Merging idle shards: modelled, and not built

**The problem.** Shards only split. After a large table is dropped, or a cluster shrinks, each node keeps shards that it no longer needs, and they thin its batches.

## Two designs

| | for | against |
|---|---|---|
| The lower shard takes in the upper. | Half the rows stay put. | It may hold garbage of those slots from an earlier split, which its compaction filter is still dropping. It cannot start an attempt by clearing its store. |
| **Both give their slots to a new shard.** | The copy is a split's. No group's slots ever grow. | Two logs must agree. |

The second is modelled in `testing/model/src/merge`. It keeps five promises through 1,024,021 states, and breaks one without any of these rules.

| rule | without it |
|---|---|
| A donor cedes only with nothing prepared. | A committed row is lost. |
| A transaction fails if a route comes to span a range in which it has written. | It writes to the upper shard, the shards merge, and it writes to the lower range. Its progress is found by first slot, so the first write is forgotten, and **half of it commits**. |
| The new shard waits out both leases. | The upper donor's old leader serves a snapshot that lacks a commit. |
| A donor resolves no time after it cedes. | A feed passes a commit at the new shard. |
| A feed keeps a cursor for each old range. | It skips a change. |
| Only the new shard's log calls a merge off. | A donor takes its slots back, and two shards serve them. |
| Each cession's log position is on the oracle's record first. | `recover` goes on from a donor's copy that missed it, and two shards serve. |
| Donors stay until every copy of the new shard has the rows. | `recover` from an empty copy loses them all. |

## Why it is not built

The second rule is the cost. "Routes only narrow" is assumed by the route cache and by a transaction's progress. Savepoints, watches, acknowledgements, scans, the change stream, the GC watermark and `recover` also work by ranges of slots.
Each needs its own check and story, and a miss is a torn transfer or a doubled sum. The model covers only two of them.

The gain is small beside that. Splits for load stop at about eight shards for each node, and those for size [at 64](large-maps.md).

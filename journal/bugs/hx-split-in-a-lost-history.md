# `recover` cannot join two histories if a shard split in the lost one

Status: open

**Found by** a story of recovery, in which the balancer happened to split a shard.

**How it shows.** The oracles go on from old folders. The data nodes that know better do not start, and `recover` gives up. A backup serves.
If the old map has meanwhile passed their version, they do start, and `recover` stops the cluster and then says that no map has the split. Twelve seeds of that erased nothing.
By reading, a node may erase the child if the other history has given its number to another shard (`discard_the_unwanted`). So copy the folders first.

**Cause.** By reading: a node refuses a map that lacks one of its shards (`check_succeeds`), before it asks whether the oracles have lost its commits.

**Fix.** None has been built. Such a node could wait, and offer its map to `recover`. But the other history may have split a shard too, under the same number. Neither map then covers all the rows, and nothing merges two.

**Test.** `known_bugs::recover_joins_two_histories_though_a_shard_split_in_the_lost_one`, which is expected to fail.

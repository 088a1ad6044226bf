# `recover` cannot join two histories if a shard split in the lost one

Status: open

**Found by** a story of recovery, in which the balancer happened to split a shard.

**How it shows.** The oracles go on from old folders. The data nodes that know better do not start, and `recover` gives up. A backup serves.

**Cause.** By reading: a node refuses a map that lacks one of its shards (`check_succeeds`), before it asks whether the oracles have lost its commits.

**Fix.** None has been built. Such a node could wait, and offer its map to `recover`. But the other history may have split a shard too, under the same number. Neither map then covers all the rows, and nothing merges two.

**Test.** `known_bugs::recover_joins_two_histories_though_a_shard_split_in_the_lost_one`, which is expected to fail.

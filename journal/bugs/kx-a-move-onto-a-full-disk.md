# A move whose target filled was never sent elsewhere

Status: mended

**Found by** a tester of the core.

**How it showed.** A lost node's copy was aimed at a node whose disk then filled. The shard stayed a copy short, and `INSERT` got `53100`, beside an empty node.

**Cause.** The snapshot waited for room, and the balancer relieves a full node only once nothing moves.

**Fix.** A move that is under way is aimed again if one of its nodes is in the last quarter of its reserve, and another that is as far from the rest has room.

**Test.** `balancer::tests::sizes::a_copy_whose_target_fills_is_sent_elsewhere`.

**Cost.** What had been copied is copied again.

# A move whose target filled was never sent elsewhere

Status: open

**Found by** a tester of the core.

**How it showed.** A lost node's copy was aimed at a node whose disk then filled. The shard stayed a copy short, and `INSERT` got `53100`, beside an empty node.

**Cause.** The snapshot waited for room, and the balancer relieves a full node only once nothing moves.

**What was tried.** A move that is under way is aimed again if one of its nodes is in the last quarter of its reserve, and another that is as far from the rest has room.
The balancer's test passes, but the tester's case still fails on real processes. That was not traced.

**Test.** `balancer::tests::sizes::a_copy_whose_target_fills_is_sent_elsewhere`.

**Cost.** What had been copied is copied again.

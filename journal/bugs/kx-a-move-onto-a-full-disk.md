# A move whose target filled was never sent elsewhere

Status: mended

**Found by** a tester of the core.

**How it showed.** A lost node's copy was aimed at a node whose disk then filled. The shard stayed a copy short, and `INSERT` got `53100`, beside an empty node.

**Cause.** The snapshot waited for room, and the balancer relieves a full node only once nothing moves.

**Fix.** A move that is under way is aimed again if one of its nodes is in the last quarter of its reserve, and another that is as far from the rest has room.
A first attempt passed the balancer's test and failed on real processes: while anything moves there is no measure of load, and without one the map's leader did not plan at all. Such a move is now a cause to plan.

**Test.** `full_disks::a_copy_whose_target_fills_goes_to_another_node`, and `balancer::tests::sizes::a_copy_whose_target_fills_is_sent_elsewhere`. The tester's repair and drain each ended in 11 s.

**Cost.** What had been copied is copied again. Until that ends, the full node counts among the shard's holders, so `INSERT` may still get `53100`.

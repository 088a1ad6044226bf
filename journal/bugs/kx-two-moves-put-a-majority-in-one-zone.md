# KX. Two moves at once put most of a shard's voters in one zone

Status: mended

**Who found it.** A tester of the core, on real processes.

**How it showed.** A node of each of two zones was drained, each to a new node of its own zone. Until the slower copy ended, a shard had two of its three voters in one zone, and `status` said healthy.
When that zone failed, the shard needed `recover`.

**Cause.** A leader swapped the first learner that was ready for the first voter that was unwanted, and knew nothing of zones. A newcomer could also fill the place of a demoted member of another zone.

**Fix.** Each data node tells its replicas the machines and zones of its map. One that has all the voters that the goal gives it takes a newcomer only in exchange for one of its own.
Moving one seat at a time would have been slower, and would not have mended the demoted member's place. Nothing new is logged or sent.

**Cost.** While a member is demoted, a move within another zone waits until that member returns or is replaced.

**Test.** `zones::a_zone_may_fail_while_nodes_of_two_zones_are_drained`, whose planted bug is `swap-across-zones`, and `no_step_of_a_move_gives_a_zone_two_voters_of_three`.

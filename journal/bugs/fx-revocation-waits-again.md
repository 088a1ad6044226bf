# Fx. A revocation began its five seconds again if the catalog's shard split or changed leader meanwhile

Status: mended

**How it showed.** A `REVOKE` that waited for a table's lock took 9 s, when the balancer split the shard that holds the definitions 4 s into the wait.

**Cause.** The request says how long to wait before evicting, and the shard counts that from its arrival. It was sent again unchanged to the next leader.

**Fix.** A request that is sent again, or dealt again after a split, asks only for what is left of the wait (`after_waiting`, in `shard/src/protocol/write.rs`).
A leader that has the first copy still goes by that one.

**Test.** `privileges::a_revocation_does_not_begin_its_wait_again_after_a_handover_or_a_split`, in the simulator.

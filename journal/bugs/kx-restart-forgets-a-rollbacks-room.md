# A node that restarted during a large transaction kept no room to roll it back

Status: mended, from cluster version 7

**Found by** the author of [the account of a disk's room](../disk-account.md), by reading.

**Cause.** The size of each open transaction's rollback was only in memory.

**Fix.** It is saved with the shard's state, so snapshots carry it too. A split's child still starts without it, and the parent keeps the whole claim.

**Test.** `full_disks::a_node_that_restarts_during_a_large_transaction_keeps_room_to_roll_it_back`, with a planted bug.

**Cost.** One more small key in each save.

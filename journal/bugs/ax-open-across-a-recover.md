# AX. A `recover` that shut out no node failed no open transaction, so a snapshot showed half a transfer

Status: mended

**How it showed.** Two of a shard's nodes came back on empty folders, and the third had missed a transfer. An audit that was open across `recover` saw the debit and not the credit.
A writer that had read the lost credit added to it, and committed.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** Only a new [generation](ax-commits-at-evicted-copies.md) ends a snapshot, and only an eviction or a restored map began one. Nobody is evicted if the disks were wiped or put back, or an heir is stranded.

**Fix.** `recover` begins a generation before any shard goes on, unless it has just evicted a node. It asks the map's leader to evict nobody (`Stand::EVICT_NOBODY`), which logs
[a command that the map already had](ax-generation-whose-map-is-lost.md). No encoding has changed.

**Test.** `cold_copies::a_recovery_that_shuts_out_no_node_still_fails_the_transactions_that_are_open` in `node`.

**Cost.** Such a recovery uses one of the 254 generations, and one more each time that it is run again. It fails open transactions at every shard, as any other does.

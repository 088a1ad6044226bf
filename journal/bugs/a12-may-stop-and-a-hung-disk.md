# A12. `may-stop` counted on a copy whose disk had hung

Status: mended

**How it showed.** One follower's disk stopped syncing. `node may-stop` allowed another node to be stopped, and then nothing committed.

**Cause.** The command compared what the other copies had applied. A replica applies whatever any two have synced, so one with a hung disk keeps up.

**Fix.** A replica reports how much it has synced, and must have synced what the others had applied. A node whose syncs take a second or more
does not count either, even for a shard that is idle (`node/src/admin/spare.rs`).

**Test.** `rolling::no_node_may_stop_while_another_copy_applies_what_its_disk_has_not_synced`.

**Cost.** A replica's status has one more field.

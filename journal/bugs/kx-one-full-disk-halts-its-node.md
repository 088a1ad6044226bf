# A data node whose disk alone filled halted

Status: mended

**Found by** the author of [the account of a disk's room](../disk-account.md), by reading.

**Cause.** One full disk stops no writes, and a follower took whatever its leader logged.

**Fix.** In the last eighth of its reserve, such a node hands over its leads and takes no entries. It catches up once there is room. If the whole cluster is full, or another node dies, it is needed and takes entries again, [as far as they fit](kx-backlog-fills-a-full-disk.md).
Room that is only claimed does not count here: a node that had stopped for a rollback's claim would never see the commit that releases it.

**What remains.** It halts if another program takes the last of the disk. While it waits it applies no `DROP` either, so the room must come from outside.

**Test.** `full_disks::a_node_whose_disk_alone_is_full_takes_no_rows_and_catches_up_once_there_is_room`, with a planted bug, and the story after it.
On real disks of 1 GiB, one of which had 120 MiB free, 120 MB of rows halted that node before the fix. With it the node kept 38 MiB, and caught up once room was made.

**Cost.** Its shards are a copy short somewhat sooner. One atomic load for each append.

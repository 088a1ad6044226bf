# A split filled the disks of its child's followers

Status: mended

**Found by** a tester of the core.

**How it showed.** Other files took two of three disks under a quarter of the reserve during a split. Both nodes halted.

**Cause.** The child's leader looked only at its own disk, and in a full cluster a follower takes every entry.

**Fix.** While the cluster is full, the parent asks the child's nodes for their reports every 100 ms, and waits while any is in the last quarter of its reserve.
To go by the cluster's room would have stopped a split onto new nodes, which makes room. Rows that are sent again to a child that has lost them still go by its leader's disk alone, since nobody serves their slots meanwhile.

**Test.** `disk_room::a_split_waits_for_room_at_the_childs_followers`.

**Cost.** In a full cluster, a copy is up to six times slower while one of the child's nodes is silent.

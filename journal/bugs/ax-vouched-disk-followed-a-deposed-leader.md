# AX. An old disk that was vouched for followed a deposed leader, and commits were lost

Status: mended

**How it showed.** A shard's leader was frozen, and the others committed without it. Both lost power. One returned on an old disk and was vouched for, and the leader woke. An acknowledged sum of 40 read as 20.

**Found by.** A tester of the fixes for lost disks, who had not written them.

**Cause.** The replica [took the noted commit as its floor](ax-vouched-for-one-at-a-time.md), which governs only votes. A leader that has not learnt of its deposition needs none.

**Fix.** It takes that commit's term too (`replica/src/group/restart.rs`).

**Test.** `last_copy::an_old_disk_that_is_vouched_for_alone_follows_no_deposed_leader` in `node`, with the planted bug `follow-a-leader-below-the-note`.

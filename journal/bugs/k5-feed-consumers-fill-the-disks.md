# K5. Returning feed consumers filled the disks

Status: mended

**Found by.** A tester of 0.4.0.

**How it showed.** Six consumers came back to half-empty disks of 1 GiB, and every data node halted. On larger disks, the room that they took never came back on an idle node.

**Cause.** Each consumer that was further behind had one more copy of the changes written to the store, with no look at the disk. The deletions of those copies were not flushed, and the sifter left out `Space::Local`.

**Fix.** A backlog grows only while the [account](../disk-account.md) has 1.5 reserves left, and is dropped under 1.25. Otherwise it is sorted in memory, 8 MiB at a time, so that the reader still advances and frees its hold. A sweep ends with a flush, and the sifter covers every space.

**Test.** `testing/sim/tests/rules/changes.rs`: `a_late_reader_catches_up_though_the_disks_have_no_room_to_spare`, `a_backlog_that_is_being_read_gives_way_when_the_disk_fills`. `crates/platform/disk/tests/compaction_filters.rs`: `a_quiet_store_gives_back_the_room_of_deleted_local_keys`.

**Cost.** On a tight disk, catching up takes a walk of the shard for each 8 MiB of changes, and up to 64 MiB of memory for each shard.

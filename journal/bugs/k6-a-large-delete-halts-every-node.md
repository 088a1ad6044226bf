# K6. A large DELETE halted every data node

Status: mended

**Found by.** A tester of 0.4.0.

**How it showed.** After `53100`, whose hint says to delete rows, one `DELETE` of nine rows in ten filled all three disks.

**Cause.** Room went by the file system alone. Rows that were not yet flushed counted for nothing, and nor did the rollback, which writes every old row once more.

**Fix.** The [account](../disk-account.md) counts both. A leader also refuses users' rows in the last quarter of its own reserve once the cluster is full, without waiting for coordinators to hear. Rollbacks, locks and the catalog are never refused.

**Test.** `testing/sim/tests/rules/disk_room.rs`: `a_delete_stops_while_there_is_room_to_roll_it_back` and the two after it.

**Cost.** A large `DELETE` or `UPDATE` gets `53100` sooner. Each change at a leader reads one more atomic value.

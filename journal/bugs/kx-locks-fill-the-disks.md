# Row locks alone filled nearly full disks

Status: mended

**Found by** a tester of the core.

**How it showed.** With 300 MiB free of 1 GiB, a second `SELECT .. FOR UPDATE` of 500,000 wide keys at READ COMMITTED halted most data nodes.

**Cause.** A lock was let through as if it took no disk. But its undo records and fingerprints spill into every replica's log and store.

**Fix.** Those spills, and a cursor's, get `53100` in the last quarter of the reserve. A leader goes by the cluster's room as well as its own. Locks that fit in memory, rollbacks and the catalog are never refused.
[Every command now says where its room comes from](../disk-account.md#every-command-says-where-its-room-comes-from).

**What remains.** In the one rerun of the tester's case no node halted, but one disk fell from 98 MiB free to none for a moment. That was not traced. The log's copying forward and the sifter's compactions claim no room, and either could do it.
Also, a simulated transaction lost its locks when every disk fell at once from ample to 10 MiB, before the fix as after. By reading, leaders give way until they hear that the cluster is full. So the story of a `DROP` fills its disks in two steps.

**Test.** `disk_room::locks_spill_down_to_the_last_of_the_reserve_and_no_further`, and the two stories after it.

**Cost.** Where `DELETE` is refused, so is a lock of thousands of rows at one shard: it has neither memory nor disk to go to.

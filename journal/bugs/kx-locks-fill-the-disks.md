# Row locks alone filled nearly full disks

Status: mended

**Found by** a tester of the core.

**How it showed.** With 300 MiB free of 1 GiB, a second `SELECT .. FOR UPDATE` of 500,000 wide keys at READ COMMITTED halted most data nodes.

**Cause.** A lock was let through as if it took no disk. But its undo records and fingerprints spill into every replica's log and store.

**Fix.** In the last quarter of the reserve, a transaction's undo records stay in memory up to 32 MiB, where they would spill at 1 MiB. A spill that is still needed gets `53100`, and so does an escalation of row locks.
A leader goes by the cluster's room as well as its own. Rollbacks and the catalog are never refused.
[Every command now says where its room comes from](../disk-account.md#every-command-says-where-its-room-comes-from).

**Test.** `disk_room::locks_spill_down_to_the_last_of_the_reserve_and_no_further`, and the four stories after it. In the tester's case no node halts.

If every disk falls at once from ample to next to nothing, leaders give way until they hear that the cluster is full, and an open transaction may lose its locks and get `40001`.
So the story that holds locks across the fall fills its disks in two steps. A second reader added one that fills them at once.

**Cost.** [A very large lock is refused](large-lock-on-full-disks.md) where `DELETE` is.

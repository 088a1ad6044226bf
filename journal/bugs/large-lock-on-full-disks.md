# A very large lock is refused in the last quarter of the reserve

Status: open

**Found by** a developer, who read [the fix for locks that filled disks](kx-locks-fill-the-disks.md) beside the promise that locks work in a full cluster.

**How it shows.** With 80 MiB free on disks of 1 GiB, a `FOR UPDATE` of 30,000 rows at one shard works, and one of 80,000 gets `53100`. It comes sooner while a core's locks take over 64 MiB.

**Cause.** Locks that outgrow memory spill to disk, and there is none to give them. They used to take it anyway, and halted nodes.

**What was tried.** Undo records now stay in memory there, up to the size at which row locks escalate. Fingerprints could too, but a handover logs whatever is in memory, so that only moves the write to where it cannot be refused.
Range locks with no fingerprints would need no room, but would hold up writers of rows that were never locked.

**Test.** `a_large_lock_works_in_the_last_of_the_reserve` in `tests/known-bugs`, which is expected to fail.

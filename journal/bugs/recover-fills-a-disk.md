# `recover` fills a survivor's disk, and halts it

Status: open

**Found by** a tester of operators' tools (operators-5).

**How it showed.** A cluster with disks of 1 GiB was full, and rows were deleted to make room. `recover` discarded the deletes. A survivor with under 150 MiB free halted with `No space left on device`, and the cluster was down until its disk was enlarged. No row was lost.

**Cause.** `Command::room` exempts a rollback. But a rollback writes each earlier row again, to the log and the store, and nothing is freed before the log is truncated and the store compacted.

**Fix.** None was attempted, for lack of time. To wait for room is not enough, since a shard that is rolling back would wait for ever unless it also forced the flushes and compactions that free room, on every replica. `recover` should also work out the room that it needs, and refuse before it evicts anything.

**Cost.** None.

**Test.** `recover_fills_no_disk_as_it_takes_changes_back` in `tests/known-bugs/cases/small_disks.py`, which is expected to fail.

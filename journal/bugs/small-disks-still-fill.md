# Locks, rewinds, splits and restores can fill a small disk

Status: open

**Found by** testers of the core and of the operator's tools, and a developer.

| how it shows | with the attempt, 93819f56 and 0c0b1b3f |
|---|---|
| Just under the reserve, a large `FOR UPDATE` at READ COMMITTED spills its undo log, and most data nodes halt. 0.4.0 too | No halt in one run, but a disk reached 0 MiB |
| A split checks only its child leader's disk, and halts two followers | passed once |
| On 1 GiB: load 270 MiB, `SAVEPOINT`, lock those rows, `ROLLBACK TO`. A node halts | passed three times |
| A repair or drain whose target fills is never aimed at an empty node, so inserts get `53100` | still fails |
| A dropped table's purge halts a full node. The log's size ignores its disk, so a `DROP` may free too little | passed once each |
| A restore that is run again after lack of room filled a disk in 2 of 8 clusters | not tried |

The attempt is kept in the history, and not applied. It fails Clippy, has had no tester or whole gate, and refuses large locks that are promised to work.

**Test.** None yet.

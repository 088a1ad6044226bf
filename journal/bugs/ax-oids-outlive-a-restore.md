# AX. After every folder was put back from a backup, a coordinator that had kept running gave OIDs twice

Status: mended

**How it showed.** The folders of the oracles and data nodes were put back from one cold copy, and `recover` was run. Tables that were then created through two coordinators
shared OIDs, so that some vanished and their rows showed up in others. A session also went on giving the numbers that it had cached of a `CACHE 10` sequence, which others were given again.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** A coordinator kept its block of OIDs for life, and a session its cached numbers. A counter [leaps](a7-oids-repeat-after-recover.md) only when its shard is recovered.
Here the shards had gone back together with the oracles' notes of them, so only the oracles' groups were.

**Fix.** Both are dropped once the catalog's epoch has leapt, as it does at every recovery of a shard or of the oracle. A draw that learns of a leap only afterwards is made again.
[If the oracles never ask that coordinator](ax-coordinator-that-outlives-a-restore.md), there is no recovery, and this does not help.

**Test.** `cold_copies::a_coordinator_that_outlives_every_folder_gives_no_oid_twice` and `nor_does_its_session_give_a_number_that_it_had_cached`, in `node`.

**Cost.** After `recover`, a session skips the numbers that it had cached, and a draw that is under way may skip its own.

# `ROLLBACK TO` filled a disk that had been empty

Status: mended

**Found by** a tester of the core.

**How it showed.** A block loaded 270 MiB, locked those rows under a savepoint, and went back to it. A node with a disk of 1 GiB halted.

**Cause.** A rewind spills the transaction's own earlier rows again. Only a whole rollback had room claimed for it.

**Fix.** Each replica claims room for those rows as it stores their undo records. The lock then gets `53100`, and the rollback fits: in three runs each left about 100 MiB or more.

**Test.** `disk_room::every_replica_keeps_room_to_put_back_a_transactions_own_rows`.

**Cost.** Replicas decode the undo records of a transaction that has spilled rows. The claim is twice those rows. It lasts until the transaction ends, or spills undo records after releasing the savepoint.

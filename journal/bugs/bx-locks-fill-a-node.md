# BX. A transaction that locked tens of millions of rows on one node failed with 53200

Status: mended

**How it showed.** With 256 MiB of memory, one statement that inserted children of 5 million different parents failed. With 1 GiB
the bound was about 25 million rows on one data node. The promise is that a transaction may write any number of rows.

**Cause.** [B23's fix](b23-range-locks.md) kept a hash of every locked row in memory, and each child locks its parent.

**Fix.** The hashes spill. Once they take 64 KiB, the leader logs them in lots, and every replica stores them under a name that was
drawn at random. Whoever wants a row within the blanket's range looks its hash up, so conflicts stay exact. A bequest carries only
the name and the few hashes that are not yet stored, and a split copies the stored ones to the heir. A rollback to a savepoint logs
deletions. Forgetting the name releases all the locks at once, and the sieve drops the hashes when their transaction is below the mark.

**Test.** `range_locks::a_transaction_may_lock_more_rows_than_even_their_hashes_have_room_for`. The other stories of `range_locks` are
now also told with the hashes in the store. `splits::locks::each_half_keeps_just_the_locks_whose_hashes_have_spilled_and_those_go_in_the_end`.
The statement of 5 million children now succeeds with 256 MiB.

**Cost.** Past about 65,000 locks at a shard, each further lock is logged, and takes about 26 bytes in each replica's store until some
time after its transaction ends. A writer whose key is within the range of such a conflicting blanket reads the store once more. The
log has a new command, the store a new kind of key and a bequest a new variant, which are part of version 3 of the protocol between nodes. Folders of
format 2 are read as before.

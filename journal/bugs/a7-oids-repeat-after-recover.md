# A7. After `recover`, OIDs repeated, and new tables showed old tables' rows

Status: mended

**How it showed.** The shard that keeps the counter of OIDs went on from a stale copy. A new table then took the place of one that the catalog still had.

**Cause.** The counter is a sequence, and went back with its shard.

**Fix.** A shard counts the times that it has gone on from a last copy, and hands the count to its heirs. For each, the counter leaps by 2^24, which is 16,384 blocks.
[Users' sequences](ax-sequences-repeat-after-recover.md) leap in the same way.

**Test.** `lost_definitions::a_new_table_gets_no_oid_that_the_last_copy_of_the_counter_had_not_seen_drawn`, with the planted bug `salvage-without-counting`.

**Cost.** There are OIDs for 240 such recoveries. A new log command and stored key, and a new field in a split's last parcel.

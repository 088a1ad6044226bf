# A7. After `recover`, OIDs repeated, and new tables showed old tables' rows

Status: mended

**How it showed.** The shard that keeps the counter of OIDs went on from a stale copy. A new table then took the place of one that the catalog still had.

**Cause.** The counter is a sequence, and went back with its shard.

**Fix.** A shard counts the times that it has gone on from a last copy, and hands the count to its heirs. Each adds 2^24 to the OIDs drawn there,
which is 16,384 blocks. Users' sequences are left as they are, since a recovery from a copy that was up to date may skip no more than a crash
does. `recover` warns of them, as of all else that the copy lacks.

**Test.** `lost_definitions::a_new_table_gets_no_oid_that_the_last_copy_of_the_counter_had_not_seen_drawn`, with the planted bug `salvage-without-counting`.

**Cost.** There are OIDs for 240 such recoveries. A new log command and stored key, and a new field in a sequence's answer and in a split's last parcel.

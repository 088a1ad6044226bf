# A `DROP` gave too little room back, and could halt a node

Status: mended

**Found by** a developer, who followed a lead that a full cluster stayed full after a `DROP`.

**How it showed.** On disks of 1 GiB, in two ways:

- With `--memory 16GiB`, four rounds of filling a table and dropping it fitted 320,000, 150,000, 100,000 and 50,000 rows. The log had then grown to 644 MiB.
- With 80 MiB free, the store grew by 3 MiB a second after a table of wide keys was dropped, until its node halted.

**Cause.** The log keeps its files for reuse, up to a size that went by memory alone. And a replica purges a table by writing a deletion for each key, which frees nothing until a compaction.

**Fix.** The log's size is also bounded by an eighth of its room at the start, though not below 256 MiB. In the last quarter of the reserve a purge writes no deletions, and leaves the rows to the compaction filter.

**What remains.** The log gives nothing back. If other files fill a young node's disk, its log may grow by as much as a small table frees: a `DROP` of 100 MB then left the cluster full.

**Test.** `disk_room::on_a_full_disk_a_dropped_tables_rows_are_left_to_compaction`, with a planted bug, and `log::tests::much_memory_makes_a_large_log_only_on_a_large_disk`.

**Cost.** With under 12 GiB of room, a large node may copy more of its log forward. That was not measured.

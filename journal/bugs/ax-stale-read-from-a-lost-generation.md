# AX. A coordinator that returned with a map that `recover` had lost read old rows

Status: mended

**How it showed.** Two oracles logged an eviction, and fell silent with one coordinator before any other node had heard. The map was restored from the third oracle. When the three woke,
the coordinator took its timestamps from the two, and read rows of a minute before at the data nodes that had been recovered.

**Cause.** A restored map went on just above the [generations](ax-coordinator-that-only-the-evicted-know.md) that running nodes had heard of. The returning coordinator's was as high or higher,
so no answer told it that it was behind until the map's leader had reached it or [overtaken](ax-generation-whose-map-is-lost.md) it. That took a second, or for as long as an oracle was down.

**Fix.** A restored map leaps one more generation for each data node and oracle that could have been evicted unseen, up to 16 (`placement/src/map/restore.rs`). So the first answer from any data node
shows such a coordinator that it is behind, and timestamps no longer stop when it returns. Overtaking remains for a map that has missed even more.

**Test.** `generations::nor_do_they_read_old_rows_before_they_have_been_told` in `node`, with the planted bug `restore-just-above-a-generation`.

**Cost.** The 254 generations last for 36 restorations of the map in the smallest cluster, and for 14 in a large one. After that only the earlier guards remain.

# AX. `status` advised bringing back nodes that had been evicted

Status: mended

**How it showed.** After `recover`, a shard's only voter came back on an old disk. `status` said to bring back the two evicted nodes and to save their disks, though both would be refused.

**Cause.** An evicted node keeps its place in the map until it is replaced, and the advice took it for one that is down.

**Fix.** `status` says that it was evicted, and leaves it out of the advice (`placement/src/diagnosis/words.rs`).

**Test.** `last_copy::a_last_copy_that_is_still_alone_can_be_recovered_again_from_an_old_disk` in `node`.

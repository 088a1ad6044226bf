# A large first write that was refused during a split got 40001 in place of its error

Status: mended

**Found by.** The simulator: seed 778 of 9e76591f.

**How it showed.** An insert with a duplicate key was told that it had lost its locks, though no node had failed.

**Cause.** By its trace, a shard had just split, so the write was sent again. A shard remembers no refusal of a first write, since the copy can start afresh.
But this one had spilled, and the copy was turned away while that was being undone.

**Fix.** The refusal of a write that had spilled is always remembered (`shard/src/leader/refusals.rs`).

**Test.** Only a unit test there. No story stages it.

**Cost.** None.

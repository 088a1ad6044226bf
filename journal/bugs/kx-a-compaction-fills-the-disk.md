# A compaction filled the disk, and halted its node

Status: mended

**Found by.** The mender of K6, by trying its case with random keys.

**How it showed.** Inserts into a disk of 1 GiB stopped with `53100` at 360 MiB. One store then grew to 728 MiB, and its node halted.

**Cause.** Fresh files with random keys overlap the whole first level, which in a small store is everything. The reserve allows a compaction only a quarter of what is stored.

**Fix.** The next compaction's room is claimed from the [account](../disk-account.md), and the first level shrinks to an eighth of the free space.

**Test.** `crates/platform/disk/tests/room.rs` has the claim. The shrinking was tried only by hand, on real small disks.

**Cost.** More rewriting on a disk with under 2 to 16 GiB free, by the node's memory, and `53100` comes somewhat sooner.

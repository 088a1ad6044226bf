# G10. One flipped bit in RocksDB's MANIFEST lost rows in silence

Status: mended

**Found by** a tester of the libraries' defaults.

**How it showed.** A snapshot had 18,817 rows of 20,000, while `status` said healthy.

**Cause.** A record whose length runs past the file's end passes for a torn write, and RocksDB drops it and all later ones. A flush is one record for each family, so the store opened with a flush's rows and applied index, but not its old versions.

**Fix.** Each flush stores its number in the family that is taken in last, and then in a file outside RocksDB. A store whose first number is behind its second is damaged, so it is set aside and refilled. That also catches a list which is cut short. It costs one small file and four syncs for each flush, on the flushing thread. A store is protected from its first flush by this release.

Noting the list's length was rejected. A compaction's unsynced record could be counted in it, and a power cut would then look like damage.

**Test.** `crates/platform/disk/tests/flipped_bits.rs` spoils each kind of file in a folder. Both of its tests fail without the check.

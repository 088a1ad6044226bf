# Compactions can fill a nearly full disk

Status: open

**Found by** a tester of the operator's tools.

**How it shows.** A restore that stopped for lack of room, run again on the same disks of 1 GiB, filled one in 2 of 8 clusters.

**Cause.** A flush's file lands on the deepest level above those that it overlaps. After a load in order of key that is just above the last level, and the file may span all of it.
The sifter then asks for a short stretch to be compacted, and RocksDB rewrites the whole store: a manifest showed 1 MiB from level 5 merged with 262 MiB from level 6. No room is claimed for that.

**What was tried.** Flushes of 8 MiB on small disks, on the guess that the file's size set the compaction off. A node still halted.

**Test.** None yet.

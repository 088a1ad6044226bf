# Compactions can fill a nearly full disk

Status: mended, by [keeping files narrow](../narrow-files.md)

**Found by** a tester of the operator's tools.

**How it shows.** A restore that stopped for lack of room, run again on the same disks of 1 GiB, filled one in 2 of 8 clusters.

**Cause.** A flush's file lands on the deepest level above those that it overlaps. After a load in order of key that is just above the last level, and the file may span all of it.
To compact that one file, RocksDB rewrites the whole store: manifests showed 1 to 12 MiB from level 5 merged with 250 to 280 MiB from level 6. Only the compaction of level 0 has room claimed for it.
Nothing in this is peculiar to a restore, or by reading to a small store.

**What was tried.**

| attempt | outcome |
|---|---|
| Flushes of 8 MiB on small disks, on the guess that the file's size set the compaction off | A node still halted. A file of 1 MiB did it too. |
| The sifter puts off a compaction whose estimated output does not fit | No node halted in 21 clusters, but the same rewrites happened, and disks fell to 11 MiB and to 0. Presumably RocksDB begins them by itself too. |

Neither is applied. A claim would come too late, since the compaction can begin as the file lands.
What should work is to cut a flush's files where they would overlap too much of the level below, as RocksDB cuts its own. That changes how rows become durable, and was not tried.

**Test.** The two in `crates/platform/disk/src/store/wide_files.rs`. A case for `tests/known-bugs`, with a smaller backup than the tester's, passed in all of nine runs and was dropped.

# AX. `recover` from a copy that had kept up skips millions of numbers, and leaks the space of tables that were just dropped

Status: mended

**How it showed.** Two of three data nodes were lost, and the third had every commit. After `recover`, a sequence that had given 1 gave 16,777,218. Such a recovery is to keep every promise (69),
and a crash is to skip at most 1,024 numbers (38). Nor is the space ever reclaimed of a table that was dropped within the retention before the loss, or since (51). No wrong answer is given, and nothing is lost.

**Cause.** Nobody can tell that a last copy missed nothing. So [its sequences leap](ax-sequences-repeat-after-recover.md), and [recent drops are void](a6-purge-after-a-lost-truncate.md), as they must be for a copy that was behind.

**What was tried.** Without the leap, a copy that was behind repeated numbers. Without the other rule, rows were purged for a `TRUNCATE` that had been lost. Both were worse. What the map's leader
has heard is up to half a second old, so it can show that a copy is behind, and never that it is not. A sweep for storage that no definition names could reclaim the space, but was not built, since its mistakes would lose data.

**Fix.** A copy that has every position which the oracle has recorded does not leap. See [recovery to one moment](../recovery-to-one-moment.md).

A recovery that loses nothing, or goes back to one moment, keeps a drop and its tombstone together. So from cluster version 7 a tombstone bears its transaction's start, and is void only if a later `--keep-later` may have torn it.
Nothing is purged behind the fence, when that is not yet known. After `--keep-later` only the catalog could tell, which a shard cannot read.
So that command ends with one transaction, which writes new tombstones (`catalog_store/src/reclaim.rs`). It takes only storage that has a tombstone or was named when every shard was last whole, and that no definition names now.
A table that is being created is in neither set, so this is no sweep. Space is still kept if the command is killed in its last second, or a table was both created and dropped while the tombstones' last copy was behind.

**Test.** `whole_books::a_copy_that_kept_up_loses_no_commit_and_skips_no_number`, and `lost_definitions::a_table_that_was_dropped_just_before_a_recovery_gives_up_its_space` with the story after it.
For `--keep-later`, the last two stories of that file.

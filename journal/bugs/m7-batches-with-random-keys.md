# M7. Large batches with random keys left feeds and followers ever further behind

Status: mended

**Found by** a tester of heavy use.

**How it showed.** After 20 s of batches of 6 MB, a following backup was 12 to 17 s behind.

**Cause.** A commit that spilled was remembered only as the span from its least key to its greatest, so reading it walked the whole table.

**Fix.** A tail also keeps the keys that were spilled, and only those rows are read. Keys need no undoing at a savepoint, as rows would.
When a commit's keys are dropped for lack of room, and a later spill covers the same rows, the commit leaves the tail. A reader that far behind then takes one walk for all.

**Cost.** Up to 16 MiB for each shard that is read, and half that at a follower. A transaction whose keys alone exceed that, which is about 150,000 at one shard, still costs one walk of its spans.

**Test.** In `testing/sim/tests/rules/changes.rs`: `a_batch_with_scattered_keys_is_read_without_a_walk_of_its_table`, `a_reader_that_is_many_batches_behind_has_the_table_walked_once`,
and `a_spill_is_whole_though_its_first_keys_came_before_the_tail_or_are_too_many`. They count pages, and replace a case that went by the clock.

# M7. Large batches with random keys leave feeds and followers ever further behind

Status: open

**Found by** a tester of heavy use.

**How it shows.** After 20 s of batches of 6 MB, a following backup was 12 to 17 s behind.

**Cause.** A commit that spills is remembered only as the span from its least key to its greatest, so reading it walks the whole table.

**Fix.** None has been tried yet. 

**Test.** The case `a_follower_keeps_up_with_batches_into_a_large_table` is expected to fail.

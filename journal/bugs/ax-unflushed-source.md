# AX. `recover` gave up half of the rows of a last copy that had died early in a split

Status: mended

**How it showed.** One node died as a split began, and the other two were lost after it had ended. The first had every row. `recover` had its source let go of the heir's slots, and the heir never had a leader.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** A replica with no leader applies none of its log, so it reports the slots that its store had when last flushed: none, or those from before an earlier split.
`recover` then saw no source for the empty heir, and took that to have its rows elsewhere.

**Fix.** A source counts if its slots [cover the heir's](ax-restored-from-before-a-split.md), or if it has a log and cannot yet say (`Report::unread_copy`). Nor is such a copy told to let go of a shard whose slots no running node holds.

**Test.** `cold_copies::a_last_copy_that_has_nothing_of_a_split_is_enough_for_both_halves` in `node`.

**Cost.** If that log turns out to have let the rows go, the heir's lost nodes have by then been evicted, with the operator's consent. `recover` then fails, and says to keep their folders.

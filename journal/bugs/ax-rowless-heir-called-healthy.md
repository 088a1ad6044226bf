# AX. `status` called a cluster healthy though a recovered shard had none of its rows

Status: mended

**How it showed.** `recover` started an heir from an empty replica, and failed, since its source had let the rows go. No login succeeded, but `status` said that all was well.

**Found by.** A tester of the fixes to `recover`, who had not written them.

**Cause.** A shard with a leader was taken to be served, unless it was [stranded](ax-heir-with-no-rows.md), which it no longer is once it has had an order.

**Fix.** A shard is shown as waiting if it has been recovered, none of its copies has slots, and no running node offers its rows (`placement/src/diagnosis.rs`).
`recover` [no longer does this](ax-recover-beside-better-copies.md) while a running node keeps the heir's old copy. If those nodes were down, the shard is not moved back to them when they return.
They keep their copies, and the way out is to put the backup back again, with all of them running.

**Test.** In `node`, `cold_copies::an_heir_that_went_on_empty_while_they_were_down_is_not_healthy_and_can_go_back_again`,
and `last_of_a_split::a_source_lets_the_rows_go_once_the_last_copy_of_its_heir_has_them_and_recover_then_says_so`.

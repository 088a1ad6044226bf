# Bx. A statement that waits while its shard splits takes its locks out of order

Status: mended

Both halves are still sent their whole shares under the same number, but only to report what was done (`Write::only_reports`). The rest then goes in order, as new writes. The test is `splits::locks::a_statement_that_waits_through_a_split_takes_no_later_row_meanwhile`. What follows is how it stood before.

**How it showed.** `SELECT ... ORDER BY id FOR UPDATE` of eight rows at one shard waited for the first. The shard split, and the query then held four later rows while it still waited.
The holder of the first went on in ascending order, and the query got `40P01`. An `UPDATE` of those rows at READ COMMITTED did the same. No answer was wrong.

**Found by.** A tester of the locking fixes, who had not written the code.

**Cause.** Rows that are [locked in turn](bx-deadlock-within-one-statement.md) go as one write for each run of keys that share a shard. After a split that write is sent again, to both halves at once (`Transaction::write_piece`).

**Why it is open.** The write may have been made in part. Each half knows it for a copy, and so makes no change twice, only if it is sent its whole share under the same number.
To keep the order would take several writes to each half, and so a change to how copies are told. That risks an update that is made twice, to save a rare error that is safe to retry.

**Test.** `splits::locks::a_statement_that_waits_through_a_split_takes_no_later_row_meanwhile`, in `sim`.

**For users.** Run the transaction again.

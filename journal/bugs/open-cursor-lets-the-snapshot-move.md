# An open cursor lets the snapshot move

Status: open

**Found by** a review of [the fix for cursors](unread-cursor-shows-later-commits.md), which had put two lines under the manual's promise that narrowed it. They have been taken out.

**How it showed.** The promise is that an open cursor keeps the snapshot from moving. A transaction declares a cursor, and another changes its rows and a busy one. The first updates the busy row, which moves its snapshot, and its fetch gets `40001`.
By the promise, the update would have got that. No fetch shows the change, as it did in 0.4.0.

**Cause.** Only a scan that is under way keeps the snapshot. A cursor's other reads are checked against its opening as they are made.

**What was tried.** Counting an open cursor as a read under way keeps the promise to the letter. It was built, and replaced: a tester found that any newer row of any table then gave `40001`, where 0.4.0 and PostgreSQL answer.
The other options are in that fix's file. In this story the transaction fails either way, unless it never fetches.

**Test.** `an_open_cursor_keeps_the_snapshot_from_moving` in `./dev known-bugs cursor_snapshots`.

**For users.** Run the transaction again, or use READ COMMITTED.

# A cursor that has yet to read shows commits that followed its opening

Status: mended

**Found by** a developer, while weighing retries beside a cursor. A tester of locks found what the first fix cost.

**How it showed.** A transaction above READ COMMITTED opens a cursor. Another commits a change to its rows. The first takes a lock and reads some table, or updates a newer row, and then fetches.
It was shown the change, where PostgreSQL shows the rows as of the opening. All its reads were still of one snapshot. But the promise is that an open cursor keeps the snapshot from moving.

**Cause.** Only a read that was under way kept the snapshot, and a cursor begins to read at its first fetch. If it followed a lock, its fence took a timestamp only then, too.

**Fix.**

| option | verdict |
|---|---|
| Count an open cursor as a read under way | Built for `DECLARE`, and replaced. Any newer row of any table then gave `40001`. A function that fetches one row and updates a busy one would fail too |
| Count the cursor's tables as read | Not built. Each move would scan them whole, and any writer of them would fail it. No plan tells what a stable function reads |
| Let the cursor read at its own timestamp | Not built. The transaction would have two snapshots, and could lose an update |
| **Check each of its reads against its opening** | Chosen (`coordinator/src/cursor.rs`). The check is where every read passes, so it covers each kind of cursor and each way in which a snapshot moves |

A cursor takes a timestamp as it opens. If the snapshot has passed that, the shards compare the columns that a fetch has read at both times, and a difference is a conflict.
They are asked under another id, since they pass over rows that the asker has written. A row that the cursor locks may have newer values at the default level, but may not be new.
A portal's first `Execute`, and a routine's `FETCH` straight after its `OPEN`, count as part of the opening. [A portal that is left waiting](bound-portal-shows-later-commits.md) is opened by its `Bind`, if it only reads.

A cursor that takes no locks and awaits its first fetch is spared the conflict where it can be. If it names up to 64 keys, each move checks those. Otherwise a statement that only reads puts off a needless move. So the story above gives PostgreSQL's rows if the table that it reads is unchanged.
At first every statement put it off, for every cursor. That was a wrong guess: locking cursors then met newer rows in the middle of their scans, and failed where 0.4.0 had not.

882 combinations of query, level, rival's write and move were run on real processes, beside PostgreSQL 15 and 0.4.0. None shows a commit that followed the opening, other than in a locked row.
None of those gets `40001` where 0.4.0 gave PostgreSQL's answer.

A tester of locks then ran queue workers, which declare a `SKIP LOCKED` cursor, update a shared row and fetch. 522 of 697 transactions failed, against none before, since a job that had gone counted as a change.
So at the default level such a cursor is not checked, if it reads only what it locks. In 0.4.1 it could then give a job that was added after its opening.
Of that tester's 1,200 random schedules, 29 had become right and 15 newly got `40001`. That count was not repeated.

Since 0.5.0 such a cursor has an opening too, and its search is still unchecked. Once the snapshot has passed the opening, it reads each candidate as of then, and drops those that were absent or failed its filter.
It does that before it locks them: passing over a row after locking it would keep the job from other workers until the commit. A lock may itself move the snapshot, so new rows are passed over afterwards too.

**Test.** `cursor_snapshots` in `sim`'s `waits`, with the planted `show-a-cursor-later-commits`, and `./dev known-bugs cursor_snapshots`.

**Cost.** Above READ COMMITTED, `DECLARE` and `OPEN` take a round trip to the oracle. Once the snapshot has passed the opening, each of the cursor's reads takes one more to its shards.
A fetch gets `40001` if its rows changed between the opening and a move. As in any read refresh, a row that comes or goes in a scanned range counts though the filter would drop it.
If definitions have changed, a statement after a lock first checks the whole of each table that a cursor has yet to begin on.

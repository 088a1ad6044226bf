# A cursor that has yet to read shows commits that followed its opening

Status: mended for `DECLARE`

**Found by** a developer, while weighing retries beside a cursor.

**How it showed.** A transaction above READ COMMITTED declares a cursor. Another commits a change to its rows. The first takes a lock and reads some table, or updates a newer row, and then fetches.
It was shown the change, where PostgreSQL shows the rows as of the `DECLARE`. All its reads were still of one snapshot. But the promise is that an open cursor keeps the snapshot from moving.

**Cause.** Only a read that was under way kept the snapshot, and a cursor begins to read at its first fetch. If it followed a lock, its fence took a timestamp only then, too.

**Fix.** A declared cursor counts as a read under way until it is exhausted or closed, and its fence is dated as it opens (`Engine::open`).

**What is left.** A cursor that a routine opens has not been changed. The same rule would serve it, at the price of a `40001` for each function that fetches one row and updates a busy one before its `CLOSE`.
Nor has a portal, which begins to read as it opens, or a cursor that takes locks, whose reads must not be older than those.

**Test.** `default_level::a_cursor_shows_no_commit_that_followed_its_declaration`, and `./dev known-bugs cursor_snapshots`.

**Cost.** While a declared cursor has rows left to give, a write that meets a newer row gets `40001`. Before, that was so only in the middle of a scan.
A tester found that so does a read of changed rows after a lock: `a_read_after_a_lock_is_served_…` is expected to fail. The fix stays, since a wrong answer is worse.

# A portal shows commits that followed its `Bind`

Status: open

**Found by** a developer, while trying [the fix for cursors](unread-cursor-shows-later-commits.md) with asyncpg. 0.4.0 has it too.

**How it showed.** A client binds a portal and ends with `Sync`, as asyncpg's `await connection.cursor(...)` does. Another commits a change. The first `Execute` shows it.
PostgreSQL shows the rows as of the `Bind`. The portal's rows are still of one snapshot.

**Cause.** Binding takes no snapshot. A portal is opened by its first `Execute`, or just before its transaction's next statement (`start_other_queries`). From then on it shows no later commit.

**What was weighed.** Nothing was built. Waiting portals could also be started at a `Sync` or a `Flush`. That moves their errors, and their waits at gates, to a message that has none today.

**Test.** `./dev known-bugs bound_portals`.

**For users.** Fetch a row at once, or use `DECLARE`.

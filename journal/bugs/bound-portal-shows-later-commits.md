# A portal shows commits that followed its `Bind`

Status: mended

**Found by** a developer, while trying [the fix for cursors](unread-cursor-shows-later-commits.md) with asyncpg. 0.4.0 has it too.

**How it showed.** A client binds a portal and ends with `Sync`, as asyncpg's `await connection.cursor(...)` does. Another commits a change. The first `Execute` shows it.
PostgreSQL shows the rows as of the `Bind`. The portal's rows are still of one snapshot.

**Cause.** Binding took no snapshot. A portal was opened by its first `Execute`, or just before its transaction's next statement (`start_other_queries`). So it never showed its own transaction's later writes.

**Fix.** A `Bind` opens its query as a cursor if the client may hear of it before sending the `Execute` (`is_left_waiting`). That is not so if the `Execute` is in the same batch, or has arrived behind a `Flush`, or if a `Sync` will end the transaction.

| option | verdict |
|---|---|
| Take a snapshot at every `Bind` | Not built. The usual `Bind` and `Execute` would lose blind commits and early runs |
| Start waiting portals at a `Sync` or a `Flush` | Not built. An error would follow `BindComplete`, where a driver may have stopped reading |
| Start every waiting query at its `Bind` | Not built, for the reasons below |
| **Start those that only read** | Chosen. Opening them has no effect, and they lose no race |

**What is left.** A query that takes locks, or calls a volatile routine or `set_config`, is opened as before. At READ COMMITTED, opening a locking cursor takes its locks and may evaluate it whole, so a portal that is never executed would have effects.
And a client that waits after every `Bind` would get `40001` where its statement is now run again unseen. Those need a date that is taken at the `Bind`, and that a later opening can read at.

**Test.** `protocol::cursors::a_portal_shows_no_commit_that_followed_its_bind`, and `./dev known-bugs bound_portals`, whose locking portal is expected to fail.

**Cost.** A query's `Bind` looks over its batch for its `Execute`. A waiting portal costs what `DECLARE` does, takes its transaction's snapshot, and can fail at its `Bind`, as in PostgreSQL. The statistics count its call and none of its rows. At SERIALIZABLE, a transaction that writes now gets `40001` if the rows changed after the `Bind`, as after any other read.
In 100 asyncpg stories beside PostgreSQL 15, three such conflicts were the only differences.

**For users.** Fetch a row at once, or use `DECLARE`.

**What a tester found of its cost.** Such a portal counts as an open cursor even after its last row, so a later `MERGE` can get a needless `40001`, as it did in 0.4.0. A `Bind` and `Flush` outside a block begin one, so a `VACUUM` before the `Sync` gets `25001`.
A portal that is bound just before a `BEGIN` in its batch is not opened, and still shows later commits.
If a view is given `FOR UPDATE` after its query was parsed, the `Bind` takes those locks.

## The rest, in 0.5.0

The first fix kept two mechanisms: opening at the `Bind` for queries that only read, and starting all other waiting portals before the next statement. Each left holes: locks, volatile routines, `set_config`, and a `Bind` just before its `BEGIN`.

Both are now one rule. **A `Bind` opens its query, unless the next message that runs anything is its own `Execute`** (`must_open_at_bind`). A query that writes in `WITH` still runs at its `Execute`. `only_reads`, `start_other_queries` and `unstarted_queries_but` are deleted.

**Cost.** At READ COMMITTED, a waiting `FOR UPDATE` portal takes its locks at its `Bind`, as `DECLARE` does. A client that waits after each `Bind` may see a `40001` that was retried unseen. The test of a portal that is never executed no longer demands that it lock nothing.

**A wrong guess.** The rule was expected to cost only those locks. But a locking cursor with a `LIMIT` was read whole as it opened, select list and all, so `SELECT pay(id) ... LIMIT 3 FOR UPDATE` would have paid though it was never executed. Only what lies below the select list is now read ahead (`Stream::read_ahead`), for `DECLARE` too.

# `MERGE`, `FOR KEY SHARE` and writers beside a new column got a needless 40001

Status: mended in part

**Found by.** Testers of 0.4.0, whose known issues list it.

**How it showed.** At the default level, a statement that read a row and then locked it failed if that row was newer than the snapshot, though no earlier statement had read it.
A writer failed after waiting for an `ADD COLUMN` that rewrote its table. PostgreSQL's default gives neither error.

**Cause.** The statement's own read kept the snapshot from [moving](../read-refresh.md). `FOR KEY SHARE` also noted every column of a newer row as read. After a rewrite nothing tried to move it.

**Fix.**

| option | verdict |
|---|---|
| Judge the newer row again by itself, as PostgreSQL does | Not built. It mixes two snapshots, and [bred bugs](../read-committed.md) |
| Undo the statement to a savepoint, as READ COMMITTED does | Not built. Every statement would keep an undo log, and a loser would give up its row |
| **Forget the statement's reads, keep its locks, move the snapshot, and run it again** | Chosen (`coordinator/src/retry_point.rs`). It sends nothing unless a race is lost |

It is the same read refresh as before, so no step of the protocol is new. A writer whose table has been rewritten tries that refresh too.

At first a transaction whose reads took over 16 KiB to list had no retries, since each statement copied that list. Read sets now share their memory with their copies, and there is no such bound.

**What is left.** A statement that has changed a row already, a cursor, and a statement inside a function.
None of those breaks a promise: the statement has read a column that a rival has changed, and snapshot isolation lets the first committer win. `FOR KEY SHARE` of other columns succeeds, in a function and beside a cursor too.
An open cursor is promised to keep its snapshot, so no retry can serve it. A statement that has changed a row would need the savepoint above. A function's statement could be retried
if retry points nested, and if any use of an older reader gave them up. That has not been built.
One that reads a table during a rewrite or another's `LOCK` has [its own file](reader-during-a-lock-or-a-rewrite.md). A named level still gets `40001` beside a rewrite, where PostgreSQL shows it an empty table.

**Test.** `testing/sim/tests/waits/default_level.rs`, with the planted `forget-earlier-statements-reads`. What is left is `./dev known-bugs needless_conflicts`.

**Cost.** Such a statement's result is held back until it ends or grows large. A run that is repeated calls its volatile functions again.

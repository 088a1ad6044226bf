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

**What is left.** A statement that has changed a row already, a cursor, a statement inside a function (one in a procedure is [now retried](../statement-runner.md)), and a transaction whose reads take over 16 KiB to list.
Also one that reads a table during a rewrite or another's `LOCK`, and then writes. A named level still gets `40001` beside a rewrite, where PostgreSQL shows it an empty table.

**Test.** The last four of `testing/sim/tests/waits/default_level.rs`, with the planted `forget-earlier-statements-reads`. What is left is `./dev known-bugs needless_conflicts`.

**Cost.** Such a statement copies its transaction's read set, and its result is held back until it ends or grows large. A run that is repeated calls its volatile functions again.

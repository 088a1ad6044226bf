# `LOCK` of one partition holds up inserts into its siblings

Status: mended for inserts that list their rows

**Found by.** A tester of 0.4.0, as a lead.

**How it showed.** While one partition is locked, an insert through the parent waits, whichever partition its row is for. One that names the sibling does not. PostgreSQL lets both through.

**Cause.** A statement is admitted for every table that its plan may write, before it has any row. PostgreSQL locks a partition when a row is first routed there.

**Promise.** Partitions work as in PostgreSQL.

**Fix.**

| option | verdict |
|---|---|
| Wait in the middle of the statement, when a row is first routed to a gated partition | Not built. If the holder goes on to truncate or alter that partition, the plan is useless. An insert that now waits and succeeds would get `40001` |
| Undo the statement then, wait, and run it again | Not built. `COPY` cannot be run again, and others would draw their numbers twice |
| **Route the rows before admission** | Chosen (`planner/src/extent.rs`). The run then rests on its rows' partitions, their ancestors and whatever their foreign keys reach |

That needs `VALUES`, no subquery, `WITH`, routine or trigger, and partition keys that follow from constants, parameters and `now()`. It is worked out only for a statement that cannot be admitted at once.
`Parse` has no parameters, and so waits for no partition of such an insert.

**What is left.** Any other write through the parent waits as before: `INSERT ... SELECT`, `COPY`, `UPDATE`, `DELETE` and `MERGE`, and an insert whose key comes from a sequence, the time zone or a routine's variable.
So does an insert in a block at REPEATABLE READ or SERIALIZABLE. If that passed the lock and then wrote the locked partition, it would get `40001` in place of a wait.
A `LOCK` still waits for a transaction that had inserted through the parent before it.

**Test.** `partition_locks` in `sim`'s `waits`, with the planted `admit-only-the-first-rows-partition`. What is left is `./dev known-bugs needless_waits`.

**Cost.** Beside a lock or a definition, such an insert works out its keys twice. A transaction that has passed the lock, and then writes the locked partition, has an older snapshot than if it had waited.
At the default level it then gets `40001` if anything that it has read has changed meanwhile, as it does with any two tables.

This was first built together with [a reader's passing of a lock](reader-during-a-lock-or-a-rewrite.md), and undone with that. It is independent of it.

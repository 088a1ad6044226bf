# JX. What was read of definitions could be older than a lock

Status: mended

**Who found it.** A tester of clients.

**How it showed.** Two instances each took an advisory lock, found by `to_regclass` that a migration had not run, and committed its one-off credit. A call after a lock ran a function's old body, and a name meant the wrong table.

**Cause.** A statement crossed into a later epoch only if its coordinator had heard of that. Reads of the system catalogs, and binding itself, never came to the fence.

**Fix.** Such a statement takes its fence's timestamp before it runs (`engine/src/session/definition_fence.rs`). If what it goes by differs in that epoch, the snapshot moves, or it gets `40001`. The same holds for one that could not be bound.
Taking the timestamp after every write or lock would be simpler, but adds a round trip to each statement of an interactive transfer. A writer's commit checks its definitions already.

**Cost.** One round trip to the oracle after a lock, for a statement that would have made no read behind the fence: a call, or a read of just the locked rows. A transaction that reads the system catalogs after a lock gets `40001` if any definition has changed and its snapshot cannot move.

**Test.** `tests/known-bugs/cases/migrations_under_locks.py`.

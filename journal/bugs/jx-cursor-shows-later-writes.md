# Jx. A cursor showed its transaction's later writes

Status: mended

**Found by.** A tester of clients.

**How it showed.** A cursor over a `STABLE` function showed a later debit without its credit. A portal that was bound and not yet run showed what a
later `SELECT f()`, `CALL` or `DO` wrote.

**Cause.** A cursor had the shards keep old versions only of the tables in its own plan, until its first fetch. And waiting portals were started only
before statements that write by their syntax.

**Fix.** A cursor takes the same view as any statement, as it opens. Waiting portals are started before any other statement or fetch that could call a
routine.

**Test.** `tests/sql/postgres/cursors_and_routines.slt`; `protocol::cursors::a_portal_shows_no_write_that_a_routine_made_after_its_bind`.

**Cost.** A client that binds several queries before it runs any has all but the first run as cursors.

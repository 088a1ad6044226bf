# A snapshot moved under an unread cursor, which lost an update

Status: mended

**Found by.** A tester of the core, who was trying [the statements that run again](jx-needless-conflicts-at-the-default-level.md).

**How it showed.** With no fault, 100 + 50 + 1 committed as 101, and one statement saw half of a transfer. There were two ways.

**Cause.** A cursor that has not been fetched, like a statement that has yet to come to a table, has a plan and nothing in the read set.

1. A lock or a definition moved the snapshot past another's rewrite, `REINDEX` or `DROP INDEX`, by a check that suits only a moment between statements. The old plan then read
   storage that nobody wrote any more. That is older than the new retries, which added two more ways to it.
2. A statement that was run again forgot what it had read through an older cursor, which gave the same rows again. No release had this.

**Fix.** Every running statement and open cursor marks its plan as in use (`coordinator/src/epochs.rs`). While any does, the snapshot moves only by the check for the middle of a statement,
which compares storage, now with the snapshot's catalog too. And no statement is run again beside an open cursor.

That still lost the update if the table was read by a `STABLE` function, which plans its statements only when it is called. So once a transaction has called any function that is not volatile, the check covers every table.

**Test.** The last three of `testing/sim/tests/waits/needless_conflicts.rs`.

**Cost.** In a function, or beside a cursor, a transaction gets `40001` if it must move past a rewrite, a rebuilt index or a revocation of anything that it has read. After such a call, a rewrite, a drop or a rebuilt index of any table counts.

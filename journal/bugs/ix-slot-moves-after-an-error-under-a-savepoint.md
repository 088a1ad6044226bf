# A slot moved though its transaction had failed under a savepoint

Status: mended

**Found by** a tester of clients, as a remainder of [I3](i3-slot-moves-under-an-error.md).

**How it showed.** A consumer took three payments, and got `40001` in a nested block. Its driver sent `ROLLBACK TO` and `ROLLBACK`, and the retry found no changes.

**Cause.** `ROLLBACK TO` made the block sound again, so the `ROLLBACK` counted as the client's own choice. A goodbye did too.

**Fix.** Once an error has followed the taking of changes, only a commit moves the slot.

**Test.** `after_an_error_under_a_savepoint_only_a_commit_moves_a_slot` in `testing/sim/tests/waits/retries.rs`.

# An `UPDATE` by a very long key halted data nodes

Status: mended (core-1)

**Found by** a tester of the core, in 0.5.0, by looking for statements that could stop a node at each restart.

**How it showed.** A role with no grants updated a temporary table by a composite key of 52 MB, under a savepoint or beside an open cursor. The leader halted with `a command is too long`.
With a key just under 48 MiB the transaction committed, and the shard's next split halted two nodes at each restart, for about two minutes.

**Cause.** Only stored keys had a limit. A key that was merely looked for was noted in the undo log, or in a cursor's history, before its row was found to be absent. Both are logged.

**Fix.** A shard answers a change at a key that is longer than any stored key can be before it locks or notes anything. No row is found, and an insert gets `54000`.

A cluster in which 0.5.0 has already stored such a note is not repaired. The tester saw it stay up by itself, presumably once a compaction had dropped the note.

**Cost.** One comparison for each change.

**Test.** `testing/sim/tests/rules/long_keys.rs`.

# BX. READ COMMITTED still gets 40001 in a few races, if its statement cannot begin again

Status: mended

Mended by [one rule](../read-committed.md), under which cursors lock their rows as they open and large results are made twice. A statement that has called `setval` or released a session's lock still gets `40001`, by design. The tests are in `waits::one_snapshot`. What follows is how it stood before.

**How it showed.** A cursor `FOR UPDATE` waited for a row whose holder changed its primary key, and its `FETCH` failed
with `40001`. PostgreSQL gives the row under its new key. So did a statement that had returned over 64 KiB, and a cursor `FOR KEY SHARE`
after any holder of `FOR UPDATE`. No wrong answer is given, and nothing is lost.

**Cause.** A statement could not follow a row to another key, and [began again](b24-changed-key.md) instead. That is not
possible for a cursor, whose snapshot is that of its `DECLARE`; for a portal that has given rows; for a statement that
has sent rows on, taken or released a session's lock, called `setval`, or changed more at a shard than a savepoint
can undo; or after 257 conflicts in a row.

**What is mended.** Those three. The marker that a move leaves now names the new key, and a lock that cannot begin again follows it from commit to commit
(`txn/src/moves.rs`). A statement's rows are held back until they take a sixteenth of the memory for clients, 38 MiB by default. `FOR KEY SHARE` judges
the newer row as any lock does.

To take a session's lock no longer keeps a statement from beginning again: it gives back what it took (`sql/src/execute/judged.rs`). If it may wait for that lock, it cannot take
its rows ahead of its snapshot without breaking its client's order of locks, and so it tries only eight times. Beside five writers of five rows, such a statement still failed
in two runs of five, where it had in two of three. One that only tries the lock failed in none.

**What is left.** A statement that cannot begin again still gets `40001`

- if one commit passes several rows through a key, as when two swap theirs, and also changes them in another statement. Rows have no identity of their own, and are then told apart by their values;
- if the key feeds an outer join, or a changed column feeds a `LATERAL` item, since neither is worked out afresh;
- if it is an `UPDATE` or a `DELETE` that the shards work out, or a `MERGE`;
- or if it would otherwise show [half of a commit](bx-key-share-in-a-join.md). Only a later snapshot could help there, and a cursor may not take one.
  That race is not rare where the same transactions keep changing both a locked row and a column that is only read.
  `FOR KEY SHARE` must also assume this of a commit that spans a change of leader, or of a [large one](bx-key-share-after-a-large-update.md) that deleted or locked `FOR UPDATE` in its table.

**What else was weighed.** A cursor's first `FETCH` could begin again, but would then show commits from after its `DECLARE`, which is a wrong answer. A lock that has been
released, or a sequence that has been set, may already have been used by another session. To tell swapped rows apart needs an identity in every stored row.

A statement whose types [a migration changes](cx-parameters-read-before-a-migration.md) after its transaction has prepared it cannot begin again either: its parameters have been read. `./dev known-bugs a_migration_fails` shows that.

**Test.** Of what is mended, `torn_reads::and_gives_back_the_locks_that_it_took_for_its_session`, and `moved_rows::a_cursor_follows_a_row_to_its_new_key` and its neighbours. Of the rest, `./dev known-bugs a_locking_`.

**Cost.** A marker holds a key and two hashes, where it was a tombstone. Those of earlier builds are read, and not followed. Rows that are held back reach the client later, and count against its coordinator's memory.

**For users.** Run the transaction again on `40001`. Or keep primary keys unchanged, let a locking cursor read no changing column of a table that it does not lock, and wait for or release a session's lock in a statement of its own.

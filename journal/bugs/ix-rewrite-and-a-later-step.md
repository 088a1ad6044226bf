# A rewrite and a later step of its transaction stop a subscriber

Status: mended, but for three ways that need a write between the steps

**Found by** a tester of [the fix before](ix-rewrite-under-an-old-name.md), which had caused the first way, and by a tester of the operator's tools.

**How it showed.** A copy that had run the whole migration stopped, if after the rewrite that added, filled and required a column; retyped another so that its old text could not be read; or changed the key.
Most of that worked in 0.4.0. If it dropped the columns that told rows apart, or shifted a key twice, the copy could be wrong in silence.

**Cause.** The updates had the names that the commit leaves, but the values, the pairing and the order of their own moment.

**Fix.** [All of a transaction's rewrites are logged as one](../rewrites-in-feeds.md#several-steps), anew after each step that could matter. They suit a copy with the first key or the last.
If a write has gone by rewritten keys, the account before it must stand. The decoder then converts its rows by the later steps' expressions, and leaves out an update that the last rules would refuse, unless another needs it.

**Still open.** Each stops the subscriber, and changes nothing there.

- [An update that frees a unique value](ix-later-rule-kept-a-value-taken.md), that moves a row, or by whose row a later one is found, must be sent. A copy that already has a later rule may refuse it.
- The decoder has no session, so it cannot convert by a user's function, or by one that is not immutable.
- A write's row has the new values. If the column then becomes unique, a plain copy may still have that value in another row. To send the conversion first would stop a converted copy, whenever the write is what removed the duplicates.
  Nor is an account that must stand ordered for a later index. The search leaves such indexes off its plain copies.

**Cost.** A rewrite of a published table stores a further row for each that it changes, and reads the new table once more. Each later step that matters logs the changed rows again.
In a debug build on a busy machine, 100,000 narrow rows take 1.6 s, against 0.54 s unpublished. The published cost before this fix was not measured.

**Test.** `tests/known-bugs/cases/feed_migrations.py`, of which three cases are expected to fail, and `feed_migration_search.py`.

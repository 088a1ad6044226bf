# A rewrite and a later step of its transaction stop a subscriber

Status: mended: a feed [sends nothing for a rewrite](../no-rewrites-in-feeds.md)

**Found by** a tester of [the fix before](ix-rewrite-under-an-old-name.md), which had caused the first way, and by a tester of the operator's tools.

**How it showed.** A copy that had run the whole migration stopped, if after the rewrite that added, filled and required a column; retyped another so that its old text could not be read; or changed the key.
Most of that worked in 0.4.0. If it dropped the columns that told rows apart, or shifted a key twice, the copy could be wrong in silence.

**Cause.** The updates had the names that the commit leaves, but the values, the pairing and the order of their own moment.

**Fix.** [All of a transaction's rewrites are logged as one](../rewrites-in-feeds.md#several-steps), anew after each step that could matter. They suit a copy with the first key or the last.
If a write has gone by rewritten keys, the account before it must stand. The decoder then converts its rows by the later steps' expressions, and leaves out an update that the last rules would refuse, unless another needs it.

0.4.0 served here because a net change has only the rows that the commit leaves, and those meet every rule and type. Two things now borrow that:

- An update that another needs, but that the last rules or types refuse, takes its values from the row that the commit leaves (`changefeed/src/overtaken.rs`). If that row is gone, it is deleted at once.
- For a unique index that follows a backfill, the rewrites are logged again in an order that suits it, and given ahead of the backfill (`rewrite/early.rs`).

To go back to the net change was rejected: it drops the writes' own events, and it deletes and inserts rows, which wipes a copy's own columns.
To leave refused columns out of a row was rejected too, since Debezium would pass that on as a change of schema.

318 random migrations of one rewrite, some writes and some rules, each under a real subscriber that had run all, some or none of the `USING`, the backfills and the rules:

| the copy | PostgreSQL 15 | 0.4.0 | before these two | after them |
|---|---|---|---|---|
| is right | 188 | 252 | 266 | 287 |
| stops | 41 | 41 | 37 | 21 |
| is wrong | 89 | 25 | 15 | 10 |

Each of those copies that is right against PostgreSQL was then right. The 10 that are wrong have no key, and filled or generated a column themselves, so that no change finds their rows. They are wrong against PostgreSQL too, and none was right against 0.4.0.
Of the 21 that stop, 19 were right against 0.4.0. Most stop at a write's own row, which breaks a rule until a second write. PostgreSQL's copy stops there too, and no stream that has each write avoids it.

**Still open.** Each stops a subscriber that has run the later step, and changes nothing there.

- A plain copy with a new unique index, if a write before the index deletes or inserts rows, or changes a unique value. The early account is made from the rows after the writes, so it cannot precede those.
  Nor is there one for a table with no key or a new one, or with rewritten keys under `FULL` or a row filter. The search leaves such indexes off its plain copies.
- A rule that refuses a rewritten unique value, if [the row's last value is one that another gives up](mended-rewrite-collides.md).
- A copy that ran a second `USING` on a unique column, if a write before it sends a value that another row has there by then.
- A table that is sent as `FULL`, if the writes also change a key or another unique value, or both insert and delete. A mended row would make a copy with no key miss the later writes, in silence.

**Cost.** A rewrite of a published table stores a further row for each that it changes, and reads the new table once more. Each later step that matters logs the changed rows again.
A feed makes one read for each row that it mends. An early account is one more copy of the changed rows in the log and the feed, and one more reading of the log.
In a debug build on a busy machine, 100,000 narrow rows take 1.6 s, against 0.54 s unpublished. The published cost before this fix was not measured.

**Test.** `tests/known-bugs/cases/feed_migrations.py`, of which two cases are expected to fail, and `feed_migration_search.py`.

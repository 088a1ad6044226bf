# What a feed sends for a rewrite

This design was [removed in 0.5.0](no-rewrites-in-feeds.md). Its code is in `c7334814`.

## The problem

PostgreSQL sends nothing for a rewriting `ALTER TABLE`, so its users run the same statement on a copy. Call that copy *converted*. The manual of 0.4.0 promised the new values, so a copy of ours may have run the *plain* statement.
A feed cannot tell them apart. [The first design](change-log.md#rewrites) deleted and inserted rows whenever a key or a unique value changed, and a tester found [four ways](bugs/ix-rewrites-harm-converted-copies.md) in which it hurt a copy.

## Options

| option | |
|---|---|
| Send nothing | The only one under which every converted copy is right. But each plain copy keeps its old amounts, in silence. Not built |
| Send nothing to new slots, or behind an option | A program that was written for 0.4.0 makes new slots too. Not built |
| Replace only the rows whose keys overlap | Under `USING id + 1` that is all of them. Not built |
| Break a cycle of unique values with a null or a spare value | It sends rows that never were, which the copy's checks may refuse. Not built at first. [Later chosen](#a-second-look) |
| **Only updates that leave a converted copy as it is, and a replacement where there are none** | Chosen |

An update leaves a converted copy alone if it keeps its key and writes the row that now has that key, or if its old key is no longer in the table. So keys in both tables are updated in place, and the rest are paired off.

`feed_rewrites.py` crosses five kinds of table with twenty statements. All 100 plain copies are converted. Of 100 converted copies with a column of their own, 92 are left untouched, and the other 8 have cycles.

## What no stream can do

In each of these the plain copy wins, since 0.4.0 promised that. Each has a case that is expected to fail.

- **A copy that runs the `USING` after its source.** Until then it is a plain copy, so it must be sent the new values. A tester of clients found this one too. A copy that is several transactions ahead of its source is alike: it stops at a column that it has renamed.
- **A cycle of unique values.** In a plain copy, whichever row is updated first meets a duplicate. So one must be deleted and inserted, and an insert cannot be made conditional.
- **A table with `json` and no key.** PostgreSQL can neither update nor delete such a row, so only `TRUNCATE` converts it. A subscriber of 0.4.0 stopped here, but Debezium did not.
- **A row that only a keyless copy has, and that has become what another row was.** The update that a plain copy needs finds it.

A new serial key is alike: a converted copy has numbered its rows in an order that we cannot know.

Where a publication lacks the kinds of change that a replacement needs, the converted copy wins, and the statement warns. Most of those plain copies did not work in 0.4.0: they had every row twice, or stopped.

Some replacements are not shown to be needed. Under a row filter, an update between two different rows would become a wrong insert or delete. Equal rows whose count falls could sometimes be moved through a vacant value.
The ordering could be done on disk.

## A second look

Several of those claims were wrong, and three kinds of replacement [are now updates](bugs/ix-needless-replacements.md). Of the 100 converted copies, all are left untouched.

| claim | what it missed |
|---|---|
| A cycle needs a delete | A row can wait at a spare value. That invents a value, but a delete invents a deletion, and loses data too. The source's own checks say which spares a copy will take |
| A row filter makes wrong inserts | Only if rows are paired across it. Rows that nobody has need not be paired at all |
| Equal rows whose count falls | Those that stay can move away and back, and no value need be invented |

These stand, after trying again:

- **The copy that runs the `USING` afterwards.** For `TYPE int USING amount * 100` on an `int`, it is byte for byte a plain copy when the stream arrives, and the two need different results.
  Where the type widens, an update could carry a value that only the new type reads, and so stall a copy until it has been altered. That was not built. It would give other consumers an old row that never was,
  and it would hang whoever waits for the copy to catch up before altering it, which is the only safe way to do that on PostgreSQL.
- **A new serial key.** A copy that has it finds rows by nothing else. An update by our number would leave its own columns on another row, which is worse than losing them.
- **`json` and no key**, and **a row that only a keyless copy has**, as above.
- **A new key beside a shifted old one, or the reverse.** Two sets of updates, each with nulls for the other key, would suit copies with either. But Debezium would take those nulls for keys.

## Why the last four cases have no right stream

A subscriber tells its source nothing of its tables. So it is enough to show two copies that are both promised to be right, and that no one stream suits.

| case | one copy | the other | so |
|---|---|---|---|
| `USING amount * 100` is run afterwards | has 1, and will run it | has 1, and never will | they are the same when the stream arrives, and must be left with 1 and with 100 |
| a keyless row that only the copy has | is plain, and its 2 must become 3 | is converted, and its own 2 must stay | any change that finds the one row finds the other |
| `json` and no key | is plain, and must lose its old rows | is converted, and has rows from elsewhere | PostgreSQL 15 fails an update or a delete that would match such a row. Only `TRUNCATE` removes it, and that removes the others too |
| two migrations ahead | is plain, and calls the column `amount` | calls it `cents` | a change that names `amount` stops the second, and one that does not leaves the first wrong. Its source has yet to hear of `cents` |

Each would be mended by sending nothing, as PostgreSQL does. That takes back the promise of 0.4.0, and leaves every plain copy wrong in silence.

## Several steps

[A later step could stop a subscriber](bugs/ix-rewrite-and-a-later-step.md). To log all steps as one, something must remember what a plain copy has for each row.

| option | |
|---|---|
| Evaluate each `USING` again from the first storage | Volatile ones would differ, or draw numbers twice. Not built |
| Join the first storage and the last by key | Fails when a step changes the key, which is the case to mend. Not built |
| Temporary files | They may be full, and must be sorted again for each step. Not built |
| **Rows in scratch storage, under the new rows' keys** | Chosen. Savepoints, spills and collection need no new rule |

The plan was to log at the commit. That was a wrong guess: a write that follows may go by the new keys, so the account must already be there. Each step therefore logs all of them, and voids the last account.

## Wrong guesses

- Cycles first used a statement's two halves. Their decoding can end a feed with `55000`, and did so for an archive whose replica identity was not its primary key.
- Updates of keys seemed safe for a publication with no deletes. But under `id + 1` an archived row takes the old key of its successor, and the update would find it.
- A separate replacement was built for column lists that leave out the key, and taken out again: a listed column cannot be retyped.

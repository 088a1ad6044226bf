# A copy missed a write that preceded a later step of its transaction

Status: mended. Where no stream suits every copy, the feed now ends

**Found by** a tester of change feeds.

**How it showed.** A keyless copy of a `FULL` table, altered first as the manual says, missed an `UPDATE` between a rewrite and a second `USING` or an `ADD COLUMN ... DEFAULT`, in silence.
A search showed the rest of the kind. No first rewrite is needed. A copy with a key was wrong too, if the `USING` changed that key, or if a later column was generated and then had its expression dropped.

**Cause.** A write was sent with the values of its own moment, which an altered copy no longer has. A subscriber passes over a change whose row it cannot find.
Also, a later rewrite's new generated column was taken to be null, and an earlier rewrite's rows lacked later columns if the source had a key.

**Fix.** A rewrite that follows a write logs its expressions, and the decoder works out what each kind of copy has (`changefeed/src/altered.rs`).
The write is given with the columns that a copy has filled. If a `USING` changes its old row in a `FULL` table, it is given for both kinds, and the table's key keeps either from finding another row.

The feed ends with `55000`, naming the table and the cause, in two cases:

- **No key tells the rows apart**, or the `USING` changes it. Take rows 1 and 2, `DELETE` of 2, and `USING a + 1`. A plain copy must lose its 2, and a converted one must keep its 2 and lose its 3.
- **The decoder cannot call the function**, and the commit leaves no row that shows its result: the write deleted the row, or changed its key or the function's input.

| not built | because |
|---|---|
| Replace all rows | It suits copies with the source's columns. But it wipes a keyed copy's own columns, and doubles the rows of a keyless one that has any, both in silence |
| End the feed at every such write | `UPDATE` before `USING x::int` is a usual migration, and Debezium's tables are often `FULL` |
| Call the function on old rows as the rewrite runs | The transaction would have to read its own change log back. It would take the second case away |
| Go on in the second case if the source has a key | Only a keyless copy would be wrong, but in silence |

568 random migrations under a real subscriber that had run their definitions, with or without the `USING`s. Two copies in five had no key, and about one migration in five called a user's function:

| the copy | before this and [the mending of unique values](mended-rewrite-collides.md) | after |
|---|---|---|
| is right | 455 | 500 |
| stops | 24 | 16 |
| has its feed ended | 0 | 52 |
| is wrong | 89 | 0 |

**Cost.** Of those 52, 28 were right before, since that copy was of the kind which the stream happened to suit. A consumer that is no copy, such as Debezium, is ended as well, and so is a copy that would have been altered afterwards.
It may also be sent a write twice, or a new column one statement early. A copy of a `FULL` table that is to get that column afterwards waits until it has it.

**Test.** `tests/known-bugs/cases/feed_keyless.py`, and `a_written_row_gets_a_column_that_is_generated_once_afterwards` in `feed_migrations.py`.

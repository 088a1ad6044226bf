# A copy misses a write that precedes a later step of its transaction

Status: no bug: PostgreSQL does the same, and the manual says so. See [the decision](../no-rewrites-in-feeds.md)

**Found by** a tester of change feeds.

**How it shows.** A keyless copy of a `FULL` table, altered first as the manual says, misses an `UPDATE` or a `DELETE` that precedes a `USING` or an `ADD COLUMN ... DEFAULT`, in silence.
A copy with a key is wrong too, if the `USING` changes that key, or if a later column is generated and then has its expression dropped.
0.4.0 sent only a transaction's net changes, under its last definitions, which suited these copies for the default and the generated column.

**Cause.** A write is sent with the values of its own moment, which an altered copy no longer has. A subscriber passes over a change whose row it cannot find.

**The attempt** is commit 868cf20d. A rewrite that followed a write logged its expressions, and the decoder worked out what each kind of copy had.
The write was given with the columns that a copy had filled, and twice if a `USING` changed its old row in a `FULL` table with a key. The feed ended with `55000` if no key told the rows apart, or the decoder could not call a function.

568 random migrations under a real subscriber that had run their definitions, with or without the `USING`s. Two copies in five had no key:

| the copy | before it and [the mending of unique values](mended-rewrite-collides.md) | after both |
|---|---|---|
| is right | 455 | 500 |
| stops | 24 | 16 |
| has its feed ended | 0 | 52 |
| is wrong | 89 | 0 |

**Why it was undone.** Of those 52, 28 had been right. The search also had only copies that ran their source's own definitions, and [it broke others](later-columns-in-a-write.md) that are right with PostgreSQL.
The source cannot know which copy it has. Take rows 1 and 2, `DELETE` of 2, and `USING a + 1`: a plain copy must lose its 2, and a converted one must keep its 2 and lose its 3.
Likewise a copy that added a column without its default needs a null in the old row, and one that added it with the default needs that. Where no stream suits both, PostgreSQL's decides.

| not built | because |
|---|---|
| Replace all rows | It wipes a keyed copy's own columns, and doubles the rows of a keyless one that has any, both in silence |
| Keep the attempt only for transactions that rewrite | Those are the feeds that it ended, and the same writes precede a reused name or a placeholder there |

**Test.** The last three cases of `tests/known-bugs/cases/feed_later_steps.py` are expected to fail. Each fails on PostgreSQL 15 too.

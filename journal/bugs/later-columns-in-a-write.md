# A write was sent with the columns that later steps add

Status: mended. No release had it

**Found by** a tester of change feeds, in [a fix for keyless copies](keyless-copy-misses-a-write.md).

**How it showed.** A transaction wrote a `FULL` table and then ran `ADD COLUMN ... DEFAULT`. Each of these copies is right with PostgreSQL:

- If the new column took a name that another had given up, the write had two columns of that name, and the subscriber stopped for good.
- If the default was a placeholder for a backfill, a copy that had the later `UNIQUE` or `CHECK` stopped at it.
- A keyless copy that had added the column without the default missed the write, in silence.

A write before a `USING` could also end the feed, for every consumer.

**Cause.** The decoder reshaped a write for a copy that had run all of its transaction's later steps, which is only one kind of copy.

**Fix.** That fix is undone, with its log record. A write is sent as it was made.

**Cost.** The copies that it had mended are wrong again, as they are with PostgreSQL.

**Test.** The first four cases of `tests/known-bugs/cases/feed_later_steps.py`.

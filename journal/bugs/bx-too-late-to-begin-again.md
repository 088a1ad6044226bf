# BX. READ COMMITTED still gets 40001 for a changed key, if its statement cannot begin again

Status: open

**How it showed.** A cursor `FOR UPDATE` waited for a row whose holder changed its primary key, and its `FETCH` failed
with `40001`. PostgreSQL gives the row under its new key. No wrong answer is given, and nothing is lost.

**Cause.** A statement cannot follow a row to another key, and [begins again](b24-changed-key.md) instead. That is not
possible for a cursor, whose snapshot is that of its `DECLARE`; for a portal that has given rows; for a statement that
has sent more than 64 KiB of rows, taken a session's lock, called `setval`, or changed more at a shard than a savepoint
can undo; or after 33 conflicts in a row. `FOR KEY SHARE` fails likewise for a change to any unique column, or
if it locks several rows and a holder of `FOR UPDATE` has [changed one](b10-for-key-share.md); and
`FOR UPDATE` for one to a column that a `LATERAL` item reads.

**What was tried.** Beginning again now covers every other statement, and the first `Execute` of a portal with a row
limit. To hold back more rows only moves the bound. The whole fix is to follow the row. Its marker would have to name the
new key, and markers are tombstones, which hold nothing and so go by themselves at the horizon.

**Test.** `./dev known-bugs a_locking_cursor`.

**For users.** Run the transaction again on `40001`. Or keep primary keys unchanged, or lock rows with a statement that
returns only their keys, a few hundred at a time, and not through a cursor.

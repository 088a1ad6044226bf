# A rewrite left out a column that its transaction stopped generating

Status: mended

**Found by** a tester of change feeds. Change logs brought it in, so no release has it.

**How it showed.** After a rewrite and `DROP EXPRESSION` in one transaction, a copy that had left out the `USING` had wrong values in that column, in silence.

**Cause.** A generated column is not sent, and the rewrite's updates went by the definition of their own moment.

**Fix.** The rewrites are logged again when a column stops being generated, and what a plain copy generates is kept with its other differences (`rewrite/plain.rs`).
An account that [must stand](ix-rewrite-and-a-later-step.md) lacks a column that is added later. So a generated column that is added after one begins a further account, which restates every row.
The decoder could have worked that column out, but not if it calls a user's function.

**Cost.** A rewrite of a published table works out its generated columns twice more. In that last case every row is sent once more.

**Test.** `a_rewrite_is_sent_with_a_column_that_is_no_longer_generated` in `tests/known-bugs/cases/feed_migrations.py`, and the case after it.

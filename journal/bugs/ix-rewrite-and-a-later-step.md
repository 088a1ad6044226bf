# A rewrite and a later step of its transaction stop a subscriber

Status: one way is mended, and two are open

**Found by** a tester of [the fix before](ix-rewrite-under-an-old-name.md), which had caused the first way.

**How it shows.** A copy that has run the whole migration stops, if after the rewrite that adds, fills and requires a column; retypes another so that its old text cannot be read; or makes the rewritten column the key.
The second worked in 0.4.0.

**Cause.** The updates have the names that the commit leaves, but the values of their own moment.

**Fix.** A column that is added later is now sent only if rows are found by it. Leaving out one that is retyped later was rejected: if the first rewrite changed it, a copy would lack those values in silence.
A cure must log one rewrite for the whole transaction, at its commit. That was not built, for lack of time.

**Test.** The last three cases of `tests/known-bugs/cases/feed_rewrites.py`. Two are expected to fail.

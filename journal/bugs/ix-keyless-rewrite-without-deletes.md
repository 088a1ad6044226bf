# A publication without inserts or deletes was told nothing of some keyless rewrites

Status: mended

**Found by** reading [the fix before](ix-rewrites-harm-converted-copies.md), which brought it in. No release has it.

**How it showed.** The table had `json`, or equal rows whose count fell. The statement warned, and the consumer kept the old values. 0.4.0 had sent updates.

**Cause.** Such rows were replaced, and that publication cannot carry a replacement.

**Fix.** Equal rows [need none](ix-needless-replacements.md). With `json`, each row's own update is sent, in a form that a subscriber which ran the same statement passes over (`rewrite/replacement.rs`).
A subscriber that left out the `USING` still cannot be converted, since PostgreSQL cannot find such rows, so the warning stays.

**Cost.** Two more sorts. If `json` comes before the changed column, or the columns before it repeat, the old row has null for it.

**Test.** `equal_rows_are_converted_in_an_archive` and `a_feed_without_deletes_has…`, in `tests/known-bugs/cases/feed_rewrites.py`.

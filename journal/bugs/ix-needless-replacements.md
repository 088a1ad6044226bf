# Rewrites replaced rows that updates could have converted

Status: mended

**Found by** reading [what was thought impossible](../rewrites-in-feeds.md#a-second-look).

**How it showed.** Columns that only a copy has lost their values, if unique values went round, a unique serial was added, or a key passed to another row under a row filter. A keyless copy with such a column had its equal rows twice.

**Cause.** Rows were deleted and inserted wherever one update for each did not suffice.

**Fix.** A row waits at a spare value (`rewrite/spares.rs`). Rows are paired within their filters, and equal rows make a detour (`rewrite/matching.rs`).

**Cost.** A consumer sees the spare value, within the transaction. A check that only the copy has may refuse it.
Beside row filters, a rewrite gets `40001` if a publication or a `test_decoding` slot appears before its commit, since it has logged only for the earlier ones.

**Test.** In `tests/known-bugs/cases/feed_rewrites.py`: `a_copy_keeps_its_own_columns…`, `spare_values…`, `a_copy_of_some_rows_that…`, `equal_rows_with…` and `a_copy_that_numbered…`.

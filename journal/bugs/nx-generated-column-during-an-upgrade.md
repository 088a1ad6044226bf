# Two releases generated different values for one row

Status: mended; never released

**Found by.** A tester of the operator's tools.

**How it showed.** With one coordinator upgraded, the same row passed a unique generated column twice. Its function heeded a collation, or a record's scale, at only one of them.

**Cause.** Only indexes [kept the old release's rules](gx-upgrade-corrupts-an-index.md).

**Fix.** Generated columns keep them too, with their calls as they were stored, until the upgrade is finalized. To keep them for good, as an index does, would go on storing wrong values that no command renews.

**Cost.** Finalizing is like replacing the function: older rows keep their values until their inputs are assigned. The changelog has that step.

**Test.** `./dev known-bugs a_generated_column_keeps_the_old`.

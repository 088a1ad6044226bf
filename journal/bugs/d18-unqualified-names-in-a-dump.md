# D18. A dump of a view over `jsonb_to_record` did not restore

Status: mended

**How it showed.** An enum in a column definition list had no schema. Nor did a `regtype`, an array of `regclass`, or an array
type written `_name`.

**Cause.** Names were qualified only in casts and in the arguments of a few functions.

**Fix.** They are qualified wherever the binder has read them.

**Test.** `a_restored_view_gives_the_same_rows_and_can_still_be_written`, in `crates/ledgerline/tests/cluster/tools.rs`.

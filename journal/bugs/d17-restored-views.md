# D17. A restored view was read-only, or gave other whole rows

Status: mended

**How it showed.** So it was with a list of column names, or with `*` or NATURAL over a table that had since changed.

**Cause.** The dump hid the table behind a subquery of its old columns, or wrapped the whole query in one to rename its outputs.

**Fix.** Each `*` is spelled out when the view is made, so a changed table needs only a list of aliases. The outputs of a view
that can be written are renamed in place. A subquery is still used for a table inside a join that has an alias, or under a `*` that cannot be spelled out.

**Test.** `a_restored_view_gives_the_same_rows_and_can_still_be_written`, in `crates/ledgerline/tests/cluster/tools.rs`.

**Cost.** A view with a `*` is bound twice when it is made.

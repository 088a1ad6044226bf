# D17. A restored view was read-only, or gave other whole rows

Status: mended

**How it showed.** So it was with a list of column names, or with `*` or NATURAL over a table that had since changed.

**Cause.** The dump hid the table behind a subquery of its old columns, or wrapped the whole query in one to rename its outputs.

**Fix.** Each `*` is spelled out when the view is made, so a changed table needs only a list of aliases. The outputs of a view
that can be written are renamed in place. A subquery is still used for a table whose columns are taken by their places: by a join's
whole row or list of column aliases, or by a `*` that cannot be spelled out. A view that also relies on that table's whole row or key
could not be restored, and is refused with `0A000` when it is made.

The first fix used the subquery for every table of a view with such a `*`, or inside any join with an alias, so a whole row came back with
its old columns. It also took `value` in `SELECT t.* value` for the last column's name, and cut an alias with `UESCAPE` in two. And
`(t).c` is now the column `t.c`, so a view of `(t).*` can be written.

**Test.** `a_restored_view_gives_the_same_rows_and_can_still_be_written`, in `crates/ledgerline/tests/cluster/tools.rs`, and
`tests/sql/ledgerline/definitions.slt`.

**Cost.** A view with a `*` is bound twice when it is made.

# Dx. A check or an index on a table's whole row ignored columns that were added later

Status: mended

**How it showed.** After `ADD COLUMN`, `CHECK (t IS NOT NULL)` admitted a null in the new column. `t = ROW(1, 2)` was dumped as a comparison of
two lists, which treats nulls otherwise.

**Cause.** The row is bound to a list of the columns that there are.

**Fix.** It is refused in a stored expression (`0A000`). `ROW(t.*)`, which PostgreSQL too spells out at once, is not.

**Test.** `tests/sql/ledgerline/refusals.slt`.

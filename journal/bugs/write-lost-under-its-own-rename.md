# A write was lost if its own function renamed a label

Status: mended

**Found by** trying [the rename that touches no row](../renamed-labels.md) beside the old one.

**How it showed.** `INSERT INTO t VALUES (6, f())` succeeded and stored nothing, if `f` renamed a label of an enum that `t` holds.

**Cause.** The rename gave the table new storage, and the insert went on by its old plan. Only commands that name a table were refused while it was in use.

**Fix.** A definition gets `55006` if it changes how a table or its indexes are stored while a calling statement writes that table. That also covers replacing the function of an index.

**Cost.** PostgreSQL allows these statements.

**Test.** `tests/sql/ledgerline/redefined_under_a_write.slt`.

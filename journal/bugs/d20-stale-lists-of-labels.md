# D20. Defaults and CHECKs kept an enum's old labels

Status: mended

**How it showed.** `enum_last` was stale, and a cast from text refused a new label.

**Cause.** The binder passes the labels as a constant, which ADD VALUE left alone.

**Fix.** ADD VALUE replaces that constant in every definition.

**Test.** `tests/sql/postgres/enum_changes.slt`.

**Cost.** It waits for the writers of the tables that have such an expression.

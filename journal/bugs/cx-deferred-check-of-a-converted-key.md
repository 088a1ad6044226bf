# Cx. A deferred check gave XX000 after its parent's key had been converted

Status: mended

**How it showed.** A transaction inserted a child before its parent, changed the parent's key from `int` to `numeric`, and committed.

**Cause.** A check that is put off keeps its values in the parent's types. A rewrite was refused only for the table whose write had
caused the check.

**Fix.** Converting the columns that such a check refers to is refused too, with `55006` and a hint to make the checks first.

**Test.** `migrations::a_parents_key_is_not_converted_under_a_deferred_check`.

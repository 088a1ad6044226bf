# Rows that RETURN NEXT has gathered keep a label's old name

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A function returns a label by `RETURN NEXT`, and then renames it. Its caller gets the old name. 0.4.0 has this too.

**Cause.** [Only variables are relabelled](gx-variable-keeps-a-renamed-label.md).

**Fix.** A set is relabelled as its function ends, if the catalog has changed.

**Test.** `tests/sql/postgres/routine_calls.slt`.

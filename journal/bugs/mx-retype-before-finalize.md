# Before an upgrade is finalized, an unused column may not be retyped

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** 0.4.0 stores a function that is `RETURN (SELECT a FROM g())`, where `g` returns a table's rows. Before `upgrade finalize`, one unused column of that table is dropped. Changing the type of another then gets `0A000`.

**Cause.** By reading: the body is written anew with an alias for each column, and `bound_row` counts aliased columns as read.

**Fix.** A dropped field keeps its place in a body's list of aliases, as a table's column does, so such a list no longer counts as reading anything.

**Cost.** None.

**Test.** `./dev known-bugs an_unused_column_can a_field_under_an_alias`.

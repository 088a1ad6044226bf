# Before an upgrade is finalized, an unused column may not be retyped

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** 0.4.0 stores a function that is `RETURN (SELECT a FROM g())`, where `g` returns a table's rows. Before `upgrade finalize`, one unused column of that table is dropped. Changing the type of another then gets `0A000`.

**Cause.** By reading: the body is written anew with an alias for each column, and `bound_row` counts aliased columns as read.

**What was tried.** No fix.

**Test.** `./dev known-bugs an_unused_column_can`.

**For users.** Create the function again from its own text first.

# A join's whole row in a standard body blocks DROP COLUMN

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A function is `RETURN (SELECT j::text FROM (t JOIN u USING (id)) j)`. Dropping any column of `t` gets `2BP01`, as it does under such a view. PostgreSQL allows both, and 0.4.0 allowed the first.

**Cause.** Such a row counts each column as read, and [a body now keeps what it reads](g5-standard-body-bound-anew.md).

**What was tried.** No fix. The refusal loses nothing, where an unbound body changed its meaning in silence.

**Test.** `./dev known-bugs a_column_under_a_joins`.

**For users.** In one transaction, drop the function, drop the column and create the function again.

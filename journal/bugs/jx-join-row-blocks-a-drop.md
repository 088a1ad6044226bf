# A join's whole row in a standard body blocks DROP COLUMN

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A function is `RETURN (SELECT j::text FROM (t JOIN u USING (id)) j)`. Dropping any column of `t` gets `2BP01`, as it does under such a view. PostgreSQL allows both, and 0.4.0 allowed the first.

**Cause.** Such a row counts each column as read, and [a body now keeps what it reads](g5-standard-body-bound-anew.md).

**Fix.** Such a row reads no table's column, and leaves out one that has been dropped. So does its dump. The search of dumps had been kept from this difference, and now draws it again.

**Cost.** A view that was made below cluster version 7 still blocks the drop. So does a join that has a list of column aliases, and a field of a function in the join.

**Test.** `./dev known-bugs a_column_under_a_joins`; `./dev compat dumps`.

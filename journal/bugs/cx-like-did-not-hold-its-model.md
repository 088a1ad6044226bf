# Cx. A copy of a table put values in the wrong columns

Status: mended

**How it showed.** In random interleavings that were compared with PostgreSQL. A transaction ran `CREATE TABLE new (LIKE t)`,
another dropped a column of `t`, and `INSERT INTO new SELECT * FROM t` then moved each later value one column to the left.

**Cause.** PostgreSQL locks the model. Here it was neither locked nor among what the transaction had used
([C2](c2-commit-checked-only-what-it-wrote.md)), since no plan had read it. The same held for `WITH NO DATA`.

**Fix.** Both lock the model's definition, as a new view does (`bind/src/definition/table.rs`).

**Test.** `a_table_whose_columns_have_been_copied_keeps_them_until_its_rows_are_too`, in
`crates/sim/tests/waits/migrations.rs`.

**Cost.** As in PostgreSQL, a change to the model waits for such a transaction.

# A definition changed a table beneath a running statement

Status: mended

**Found by** a tester of migrations (schema-3), and by predicting its siblings from the design (seams-1, seams-2, seams-3).

**How it showed.** `CREATE TABLE AS` kept one row of three, an index had no entries, a unique key had a duplicate, and a cascade emptied an archived partition. In each, a function or a trigger ran a definition while its caller waited.

**Cause.** The guard listed the commands that were harmful, and counted `ALTER TABLE` only against the table that it named. A fill, a rewrite and the other end of a foreign key were not in use at all.

**Fix.** The guard compares catalogs, and lists the differences that are harmless. An outer definition guards all that it will store. Foreign keys are looked up again. See [the decision](../tables-in-use.md).
Trying more siblings beside PostgreSQL found three that the first fix missed. `COPY` did not count its table as written. A write went on unlogged after its function had published its table. And a statement or a cursor went on drawing from a sequence's old counter after an `ALTER SEQUENCE`, so that the new counter gave the same numbers again; a draw now goes by the transaction's latest version.
The first fix also refused a domain's new default, or an enum's new label, beneath a write. Those need no work on rows, and are allowed again.

**Cost.** One comparison of a counter for each call of a routine. Some statements that PostgreSQL allows get `55006`, and the SQL reference lists them.

**Test.** `tests/sql/postgres/beneath_a_statement.slt`, `tests/sql/ledgerline/beneath_a_definition.slt` and `tests/known-bugs/cases/beneath_a_copy.py`.

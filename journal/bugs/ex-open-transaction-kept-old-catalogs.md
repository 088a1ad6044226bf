# EX. An open transaction and its cursors kept old catalogs, and nobody counted them

Status: mended

**How it showed.** One session kept changing twenty wide tables. After each commit, an open READ COMMITTED transaction read a small table that it had not read before, or declared a cursor.
A coordinator with 256 MiB grew to 450 MiB in 190 rounds, and a bystander's sort got `53200`. Cursors between a transaction's own changes did the same. No answer was wrong.

**Found by.** A tester of the SQL fixes, who had not written the code.

**Cause.** For its commit's checks, a transaction kept the whole catalog in which it had first used each object, and that in which each of its writes was authorized. Each cursor keeps the one that it was opened in.

**Fix.** Of an object that it has used, a transaction keeps only what the commit compares: for a table, its names and version (`schema/src/meaning.rs`). A view or an enum is kept whole, and counted.
Of a write's authority it keeps what was needed, and no catalog (`schema/src/permit.rs`).

A cursor's rows may name any object, so it still keeps its catalog. Its session is charged for the definitions that this does not share with the catalog of the open cursor before it
(`sql/src/session/cursors.rs`). Cursors of one catalog, as in a dump, are charged nothing for it.

Some things were then still seen only by the [watch on the whole process](../../docs/reference/limits.md): the catalog of a session's oldest cursor, and the single tables and views that its deferred checks and its writes name. That has [since been mended](ex-old-definitions-that-are-not-counted.md).

**Test.** `greedy::an_open_transaction_keeps_no_catalog_for_what_it_has_read_or_written` and `greedy::cursors_are_charged_for_the_definitions_that_they_do_not_share`.

**Cost.** A transaction copies two names for each object that it uses. One whose open cursors span more changed definitions than its coordinator has room for gets `53200`.

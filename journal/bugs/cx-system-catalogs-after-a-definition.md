# Cx. After a definition, the system catalogs showed commits that were later than the snapshot

Status: mended

**How it showed.** Found by reading, as a sibling of [C1](c1-old-rows-under-new-definitions.md). A transaction saw another's
new table in `pg_class`, but not the rows that had been committed with it.

**Cause.** Their rows came from the catalog in which names are bound, which is the latest once a transaction has defined
something.

**Fix.** They come from the snapshot's catalog with the transaction's own changes (`sql/src/catalog/listing.rs`). If those
are tied to others' later changes, so that the result would not be whole, the statement gets `40001`. Functions such as
`pg_get_viewdef` go by the latest, as PostgreSQL's do. The query of CREATE TABLE AS, which is bound in a catalog of its own,
was at first missed.

**Test.** `the_system_catalogs_show_the_snapshot_and_the_transactions_own_changes` and the story after it, in
`crates/sim/tests/waits/migrations.rs`.

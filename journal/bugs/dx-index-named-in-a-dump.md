# Dx. A dump did not restore if a definition named an index as a `regclass`

Status: mended

**How it showed.** A view, a default or a check with `'i'::regclass` was dumped before the index `i`, and got `42P01` at the restore. The view was then missing, or the table with all its rows.

**Found by.** A developer, while mending [its sibling](dx-regtype-of-a-table-in-a-dump.md).

**Cause.** `pg_depend` listed no dependency on an index, so `pg_dump` was not told of one.

**Fix.** It lists one for a view, a check or another index, and `pg_dump` then puts those off (`system/src/pg_catalog/dependencies.rs`). That is worked out from what is stored already, so old definitions are mended too.
`pg_dump` cannot put off a default or a generated column until after the rows, so one that names an index is refused (`bind/src/definition/expression.rs`).

Unlike in PostgreSQL, such an index can still be dropped without `CASCADE`. What named it is left with its number, and is dumped so.

**Test.** `tools::what_names_an_index_is_restored_after_it` and `tools::a_column_that_no_dump_could_restore_is_refused` in `crates/ledgerline/tests/cluster`.

**Cost.** Such a default or generated column gets `0A000`. PostgreSQL accepts it, but its own dump of such a default does not restore either. In a default, write `to_regclass('name')`. One that is stored already must be replaced, or its dump will not restore.

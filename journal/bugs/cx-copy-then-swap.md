# Cx. A migration put a copy that lacked rows in the place of a schema, a view's table or a column

Status: mended

**How it showed.** As a sibling of [copying and then dropping](cx-copy-then-drop.md). A transaction read its version table, locked a table,
copied it into another schema, and swapped the two schemas. Rows that were acknowledged between the first read and the lock were left
behind under the old schema's new name. Pointing a view at the copy did the same, and so did renaming a column to make way for its copy.
Converting a column `USING` its copy destroyed those rows' values.

**Cause.** Only dropping, truncating or renaming the table, or dropping a column, was checked for rows that the snapshot lacks.

**Fix.** These four are checked too (`bind/src/definition/alteration.rs`). A view counts for all that it reads through other views.

At first any renaming of a column was checked. That refused an ordinary migration, which corrected some rows and renamed a column beside
live writers. A name loses nothing until another column takes it, so that is when the check is made (`sql/src/catalog/author.rs`).

**Test.** `migrations::a_migration_puts_no_copy_that_has_missed_a_row_in_the_place_of_a_column_a_view_or_a_schema`, and
`a_migration_that_swaps_nothing_renames_a_column_or_replaces_a_view_beside_writers`.

**Cost.** As for the others: such a statement scans the table if its transaction has used it, and gets `40001` beside live writers,
unless the migration takes its lock first or runs at READ COMMITTED.

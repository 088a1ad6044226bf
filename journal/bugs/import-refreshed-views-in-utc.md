# An import refreshed materialized views in UTC

Status: mended

**Found by** a tester of imports, as moving-6.

**How it showed.** A view put a sale in the wrong year, and `verify` said that the sides were equal. A view whose function named a table without its schema stopped the import, and so did `CHECK (day = at::date)`.

**Cause.** Everything ran under the importer's own settings, which were chosen to make values print alike.

**Fix.** A view is refreshed under the settings that its owner gets on the source. Rows are written under the database's time zone, date order and search path, none of which changes how a printed value is read.

**Cost.** A round trip for each setting and each view.

**Test.** `import_settings::an_import_writes_rows_and_refreshes_views_under_the_sources_settings`, in `tests/known-bugs/cases`.

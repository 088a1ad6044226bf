# A materialized view went back in time when an import was undone

Status: mended

**Found by** a tester of imports, as moving-11.

**How it showed.** A view that had been refreshed on the cluster had its old rows on the source.

**Cause.** No feed carries a view's rows, and only the cutover refreshed views.

**Fix.** The undo refreshes the source's views before it closes the cluster. A view that cannot be refreshed gets a warning, so that it cannot block the way back.

**Cost.** The undo takes longer, though writes do not pause for longer.

**Test.** `import_settings::an_import_writes_rows_and_refreshes_views_under_the_sources_settings`, in `tests/known-bugs/cases`.

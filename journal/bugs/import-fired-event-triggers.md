# No cutover could succeed from a source that logs its DDL

Status: mended

**Found by** a tester of imports, as moving-13.

**How it showed.** Closing the source failed with `25006`. With a trigger on `sql_drop`, `--undo` and `finish` failed.

**Cause.** The importer's DDL fired the user's event trigger, whose insert the new guard refused.

**Fix.** The importer is a replica on the source too. `import check` refuses an event trigger that would still fire for it.

**Cost.** None.

**Test.** `import_guards::a_source_that_logs_its_ddl_in_a_table_can_be_cut_over_and_gone_back_to`, in `tests/known-bugs/cases`.

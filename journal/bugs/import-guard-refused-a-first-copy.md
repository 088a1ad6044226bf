# The closed source refused its subscription's first copy of a table

Status: mended

**Found by** a tester of imports, as import-3.

**How it showed.** A table that was added as the undo's hint says was never copied, so there was no way back.

**Cause.** That copy fires statement triggers for `INSERT`, and the guard let a subscription pass only for `TRUNCATE`.

**Fix.** The guard lets every worker of the import's own subscription pass.

**Cost.** None.

**Test.** `import_closed_sources::a_table_that_is_added_as_the_hint_says_goes_back`, in `tests/known-bugs/cases`.

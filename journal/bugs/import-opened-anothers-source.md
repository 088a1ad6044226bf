# Abandoning a rehearsal opened a source that another import had closed

Status: mended

**Found by** a tester of imports, as moving-3.

**How it showed.** Both sides took writes after a rehearsal from the same source was abandoned.

**Cause.** Opening the source removed the guard, whichever import had made it.

**Fix.** The guard's schema has its import's name as a comment. No other import changes it, and no other cuts over while it is armed.

**Cost.** An import cannot begin from a source that is closed.

**Test.** `import_guards::a_rehearsal_does_not_open_a_source_that_another_import_has_closed`, in `tests/known-bugs/cases`.

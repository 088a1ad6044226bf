# The closed source took writes in a partition that was made after the cutover

Status: mended

**Found by** a tester of the seams between features, as seams-13.

**How it showed.** A partition was created on the closed source and written by its name.

**Cause.** Only the tables that existed at the cutover had the guard's trigger.

**Fix.** An event trigger refuses DDL to all but superusers. After a superuser's DDL it closes every table and sequence that is open.

**Cost.** None that was measured.

**Test.** `import_guards::a_closed_side_refuses_replicas_ddl_and_sequences`, in `tests/known-bugs/cases`.

# A cutover missed a revocation on a built-in function

Status: mended

**Found by** a tester of the seams between features, as seams-14.

**How it showed.** The cluster allowed a call of `pg_advisory_lock` that the source had come to refuse.

**Cause.** The digest of the schema covered only users' schemas.

**Fix.** The cutover compares a whole new `pg_dump`, which has changed privileges on built-in objects.

**Cost.** The pause includes one `pg_dump --schema-only`.

**Test.** `import_schemas::a_cutover_notices_every_change_that_a_dump_shows`, in `tests/known-bugs/cases`.

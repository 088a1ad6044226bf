# A cutover missed that a view had become `security_invoker`

Status: mended

**Found by** a tester of imports, as moving-9.

**How it showed.** A role read a view on the cluster that the source refused it. A unique index rebuilt as `NULLS NOT DISTINCT`, and `OWNED BY`, were missed too.

**Cause.** The schema was compared by a digest of chosen columns of the catalogs.

**Fix.** The cutover also compares a whole new `pg_dump`, before the pause and again once the source is closed.

**Cost.** The pause includes one `pg_dump --schema-only`.

**Test.** `import_schemas::a_cutover_notices_every_change_that_a_dump_shows`, in `tests/known-bugs/cases`.

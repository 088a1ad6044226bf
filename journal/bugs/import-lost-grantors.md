# An import made every grant the owner's

Status: mended

**Found by** a tester of imports, as moving-10.

**How it showed.** `REVOKE ... CASCADE` on the cluster left in place a grant that depended on the revoked one.

**Cause.** Every `SET` of the dump was dropped, including the `SET SESSION AUTHORIZATION` before such a grant. Grants on the database had the same fault.

**Fix.** Only pg_dump's known settings are dropped, and each grant is run as its grantor.

**Cost.** None.

**Test.** `import_schemas::an_import_keeps_the_grantor_of_a_grant`, in `tests/known-bugs/cases`.

# `import run` stopped at an ordinary update

Status: mended

**Found by** a tester of imports, as moving-14.

**How it showed.** The row had a `bytea` of 9 MB, or an old value that broke a domain's `NOT VALID` check.

**Cause.** An update is applied as a `DELETE` and a `COPY`. Unchanged values were read back through `format()`, which builds at most 16 MiB, and `COPY` checked the domain again.

**Fix.** Values are read back as the plain results of a simple query. A domain's `NOT VALID` constraint is added at the cutover. Applying updates as `UPDATE` was not chosen, since it must order rows that exchange unique values.

**Cost.** None.

**Test.** `import_stalls::an_import_follows_an_update_beside_a_large_value_or_one_that_its_domain_does_not_validate`, in `tests/known-bugs/cases`.

# A restored dump of a closed source kept its sequences closed

Status: mended

**Found by** a tester of imports, as import-5.

**How it showed.** After the manual's `DROP SCHEMA`, each `nextval` failed with `2200H`, and the ranges were gone.

**Cause.** The guard knew the sequences by their OIDs, which a dump does not keep.

**Fix.** It looks for each by its name, and else by its OID, and records both anew after each DDL command.

**Cost.** One more look-up for each sequence in each DDL command on the closed source.

**Test.** `import_closed_sources::a_restored_dump_of_a_closed_source_is_opened_as_the_manual_says`, in `tests/known-bugs/cases`.

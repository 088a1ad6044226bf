# Going back undid the widening of a sequence

Status: mended

**Found by** a tester of imports, as import-4.

**How it showed.** After an id had been widened on both sides and had passed 2^31, the undo failed with both sides closed.

**Cause.** Opening the source restored each range as of the cutover.

**Fix.** The guard opens the sequences before `ALTER SEQUENCE` and `ALTER TABLE`, and closes them again in the same transaction. The undo tries the cluster's values on the source, and rolls that back, before it closes the cluster.

**Cost.** Each such command on the closed source alters every sequence three times.

**Test.** `import_closed_sources::going_back_keeps_an_id_that_was_widened_on_both_sides`, in `tests/known-bugs/cases`.

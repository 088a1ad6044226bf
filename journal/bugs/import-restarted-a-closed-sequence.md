# A closed source gave a number after the cluster restarted an identity

Status: mended

**Found by** a tester of imports, as import-6.

**How it showed.** After `TRUNCATE ... RESTART IDENTITY` on the cluster, the source's `nextval` gave one number that the cluster had given.

**Cause.** The subscriber restarted the source's sequence too, and a restarted sequence gives its first number whatever its range.

**Fix.** A trigger after `TRUNCATE` uses that number up, in the same transaction.

**Cost.** One more trigger is made during the pause for each table that owns a sequence.

**Test.** `import_closed_sources::a_closed_source_gives_no_number_after_the_cluster_restarts_an_identity`, in `tests/known-bugs/cases`.

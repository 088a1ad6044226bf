# Bx. A statement that began again had the `currval` of its abandoned run

Status: mended

**How it showed.** At READ COMMITTED, an `UPDATE` stored `currval('s')` and then called `nextval('s')`. After a wait it stored a number that its session had never been given.

**Cause.** A statement that [began again](b24-changed-key.md) got back its variables, but not what its session remembered of sequences.

**Fix.** It gets that back too (`sql/src/session/restart.rs`).

**Test.** `torn_reads::one_that_begins_again_has_the_currval_that_it_began_with`.

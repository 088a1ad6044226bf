# Fx. A role could put off `DROP OWNED` for ever, in three ways

Status: mended

**How it showed.** A role sent `BEGIN; DROP TABLE own`, or a `TRUNCATE`, and even a superuser's `DROP OWNED` waited for as long as it liked. So did that of an admin who is no superuser, if the role
kept a write open while another owner's table referred to its own, or held another owner's table in its schema.

**Cause.** An evicted transaction loses its locks at one shard, and kept the one on its table's tombstone, which the revocation must write too. The wait for
writers was bounded only if the revocation was in charge of every table that it changed. And it was not in charge of others' objects that it dropped.

**Fix.** A revocation takes tombstones as it takes definitions. It waits apart for the writers of tables that are not in its charge (`sql/src/catalog/author.rs`). And all that
`DROP OWNED` drops is in its charge (`bind/src/definition/alteration.rs`). Another owner's table that it only alters is [still waited for](fx-grantor-waits-for-a-bystander.md).

**Test.** `privileges::nothing_that_drop_owned_drops_can_be_held_against_it`, in the simulator.

**Cost.** One more request for each 16 tables, indexes and sequences that a revocation discards.

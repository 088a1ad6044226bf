# `pg_relation_size` gets a needless `40001` after a lock

Status: mended

**Found by** a tester of [the fix that caused it](jx-lookups-older-than-a-lock.md).

**Cause.** At the default level, when the snapshot cannot move, any new definition counted as a change to that answer.

**Promise.** No error comes without its cause.

**Fix.** Sizes are of the present already, so only what is measured could be out of date. That is compared in the two catalogs: a relation's storage, or a database and the right to ask about it (`engine/src/execute/catalog_reads.rs`).
`ledgerline.check_index` and the list of published tables still mind every definition.

**Test.** `default_level::a_size_after_a_lock_minds_only_the_definitions_that_it_rests_on`, and `./dev known-bugs a_tables_size`.

**Cost.** None.

# `pg_relation_size` gets a needless `40001` after a lock

Status: open

**Found by** a tester of [the fix that caused it](jx-lookups-older-than-a-lock.md).

**Cause.** By reading: at the default level, when the snapshot cannot move, any new definition counts as a change to that answer.

**Fix.** None has been tried. The earlier fix stays, since it mends wrong answers.

**Test.** `a_tables_size_can_be_asked_after_a_lock_and_an_unrelated_definition` is expected to fail.

# BX. A parent's DELETE failed with 23503 for a child that was being deleted

Status: mended

**How it showed.** One transaction had deleted a child. Another, at READ COMMITTED, deleted its parent and was refused at
once. PostgreSQL waits for the first, and then succeeds. A comparison of random interleavings found it.

**Cause.** The search for children only read them, and so waited for nobody.

**Fix.** At READ COMMITTED, the child that is found is locked `FOR KEY SHARE`, and the search is made again at a later
timestamp (`sql/src/execute/write/references.rs`). It fails only for a child that it holds. Above that level the
violation is true of the snapshot, and is still reported at once.

**Test.** `unique_keys::a_parent_waits_for_whoever_is_deleting_its_child`.

**Cost.** A statement that is refused for a child takes a lock and a second search first. It may now wait, or deadlock,
as in PostgreSQL.

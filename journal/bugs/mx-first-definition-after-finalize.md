# The first definition after an upgrade fails the callers of old standard bodies

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** 0.4.0 stores a `BEGIN ATOMIC` function that writes. After `upgrade finalize`, a READ COMMITTED transaction calls it, and its owner creates an unrelated table. The caller's `COMMIT` gets `40001`.

**Cause.** `keep_meaning` in `binder/src/definition/routine/unbound.rs` stores the bindings of each old body that the role owns, which counts as a change. It happens once for each body.

**Fix.** A body that has only gained its bindings counts as the same to its callers (`Body::is_like`).

**Cost.** None.

**Test.** `./dev known-bugs an_unrelated_definition_after`.

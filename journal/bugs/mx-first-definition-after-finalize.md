# The first definition after an upgrade fails the callers of old standard bodies

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** 0.4.0 stores a `BEGIN ATOMIC` function that writes. After `upgrade finalize`, a READ COMMITTED transaction calls it, and its owner creates an unrelated table. The caller's `COMMIT` gets `40001`.

**Cause.** `keep_meaning` in `binder/src/definition/routine/unbound.rs` stores the bindings of each old body that the role owns, which counts as a change. It happens once for each body.

**What was tried.** No fix. Not storing them would have every later definition bind each old body again.

**Test.** `./dev known-bugs an_unrelated_definition_after`.

**For users.** Run the transaction again.

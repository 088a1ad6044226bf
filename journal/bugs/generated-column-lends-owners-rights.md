# A generated column runs an invoker's function as its owner

Status: mended

**Found by** a tester of privileges. 0.4.0 has the first form too.

**How it shows.** A superuser's `SECURITY INVOKER` function `seal` calls `vault.sign`, which a clerk may not. `SELECT seal('x')` gets `42501`, but the clerk's own generated column gives the result. PostgreSQL refuses both.
A function that `EXECUTE`s its argument lets the clerk choose the closed function. Tables, definitions and settings stay closed.

**Cause.** So that its result does not depend on who writes the row, [each function runs as its own owner](../judged-plans.md) there (`engine/src/execute/routine/confined.rs`).

**Fix.** None has been tried. An invoker's needs could be required of the table's owner too. But writes to existing tables could then fail after an upgrade or a change of owner, which was too much to change untested just before a release.

**Test.** `a_generated_column_lends_no_rights_of_an_invokers_owner` is expected to fail.

## Ended in 0.5.0

A confined statement's needs are judged twice: for its routine's owner, and for the owner of the innermost `SECURITY DEFINER` routine, or else of the table. No handler there catches `42501`, so no entry changes.
A dump's load now also waits for the table's owner's grants. The test passes, with `an_index_lends_no_rights_of_an_invokers_owner`.

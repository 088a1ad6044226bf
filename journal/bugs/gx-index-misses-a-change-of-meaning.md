# An index is not rebuilt for some changes to what its function's names mean

Status: open

**Found by.** The author of [the fix for changed types](gx-index-misses-a-change-of-type.md), by reading. Each way was then seen on the real program.

**How it showed.** A lookup by an index on a user's function misses a row, after any of these:

- A routine is replaced whose name the function computes, for `EXECUTE`.
- A column changes its type, in another table whose row type the function uses.
- Schemas are renamed, so that a name in the body leads to another routine.
- A grant of `USAGE`, or a new owner, lets the function find another routine on its path.

PostgreSQL rebuilds no index for any change to its function.

**Cause.** `rebuild_outdated_indexes` in `binder/src/definition/routine/mod.rs` looks only at changed routines and types, and `Catalog::reached_by` only at the words that bodies spell.

**What was tried.** No fix. A rebuild runs the function, so one for every such change would fail the first step of a migration after which the body is broken until the second.

**Test.** `./dev known-bugs an_index_follows`.

**For users.** Drop the index and create it again, in the transaction that makes such a change.

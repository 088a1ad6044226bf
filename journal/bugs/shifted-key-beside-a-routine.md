# An `UPDATE` that shifts a unique key fails if a routine runs between its rows

Status: open

**Found by** a tester of [an attempt that was undone](unique-write-in-with-runs-ahead.md).

**Cause.** Such rows are checked one by one, in the order of their keys. PostgreSQL checks them in the order of its heap, which may free each value first.

**Fix.** That attempt let a row wait for its key. It could not foresee a generated key, nor one that a trigger sets.

**Test.** `a_write_in_with_may_shift_a_generated_key_beside_a_function` is expected to fail.

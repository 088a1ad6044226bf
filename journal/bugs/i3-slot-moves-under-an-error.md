# I3. A slot moved though its statement failed

Status: mended

**Found by.** A tester of drivers.

**How it showed.** A statement that counted `pg_logical_slot_get_changes` into a busy row got `40001`. The changes were gone: 6 of 84 payments were
counted.

**Cause.** The slot moved as the function returned. That also ruled out the retry on which READ COMMITTED rests.

**Fix.** A transaction keeps the slot's lease and its own position in it. The slot moves at a commit, at a `ROLLBACK` of a block that has not failed,
or when the client says goodbye. Retries, savepoints and errors put the position back. `pg_replication_slot_advance` does the same.

**Test.** `testing/sim/tests/waits/retries.rs`: `a_slots_changes_are_taken_once_whatever_becomes_of_a_statement` and the next.

**Cost.** The slot is active until the transaction ends, so a second consumer gets `55006` for longer. A fault between the commit and the move gives
the changes again.

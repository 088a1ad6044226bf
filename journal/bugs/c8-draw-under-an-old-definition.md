# C8. A draw under an old definition sent a sequence round

Status: mended

**How it showed.** After `ALTER SEQUENCE s NO CYCLE`, an older transaction's `nextval` moved the counter back to its start,
and numbers repeated.

**Cause.** A draw goes out beside the check of its definition, and all definitions of a sequence shared one counter.

**Fix.** Every ALTER SEQUENCE that gives an option copies the counter, as PostgreSQL does, so a draw under an old definition
moves only the old one. A draw could land there just after the copy. A writer's commit catches that, and any other
transaction now checks after its draw, and not beside it. A rollback goes back to the old counter, so a sequence may now
cycle before its ALTER has committed.

**Test.** `a_draw_under_an_old_definition_does_not_send_the_counter_round`, in `crates/sim/tests/waits/sequences.rs`.

**Cost.** `nextval` in a transaction that has written nothing takes one more round trip to the oracle. Any ALTER SEQUENCE,
and not only a restart, fails the open drawers that it could not wait for.

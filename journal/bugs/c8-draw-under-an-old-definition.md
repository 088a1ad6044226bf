# C8. A draw under an old definition sent a sequence round

Status: mended

**How it showed.** After `ALTER SEQUENCE s NO CYCLE`, an older transaction's `nextval` moved the counter back to its start,
and numbers repeated.

**Cause.** A draw went out beside the check of its definition, and all definitions of a sequence shared one counter.

**Fix.** Every ALTER SEQUENCE that gives an option copies the counter, as PostgreSQL does, so a draw under an old definition
moves only the old one. A draw could land there just after the copy, so the definition is checked after the draw, and not
beside it. A rollback goes back to the old counter, so a sequence may now cycle before its ALTER has committed.

The first form of this fix had two holes. A writer still checked beside its draw: its commit failed, but it had been shown a
repeated number. And `last_value` came from the snapshot's counter, which had stopped, so a `setval` that rested on it took
the sequence back. It now comes from the latest.

**Test.** `a_draw_under_an_old_definition_does_not_send_the_counter_round` and
`an_older_snapshot_is_told_where_an_altered_sequence_stands_now`, in `crates/sim/tests/waits/sequences.rs`;
`a_writer_whose_draw_is_overtaken_by_an_alter_is_shown_no_repeated_number`, in `crates/sim/tests/rules/sequences.rs`.

**Cost.** `nextval`, and so an insert with a serial key, takes one more round trip, to the oracle: the `ledger` form of a
transfer takes 26 hops and not 24. A read of `last_value` takes one more too. Any ALTER SEQUENCE, and not only a restart,
fails the open drawers that it could not wait for.

# A recovery that lost nothing stopped consumers

Status: mended

**Found by** a tester of the core. [A reading of the code](hx-losses-that-remain.md) had dismissed it.

**How it showed.** `recover` said that no commit was lost. `pg_logical_slot_peek_changes` gave `55000` from then on.

**Cause.** A consumer that names no LSN was refused whenever its slot was last used in another generation, and every recovery begins one.

**Fix.** From cluster version 7, the incarnation notes the generation since which no recovery has lost a commit. Only a slot that was last used before that is refused.
Going by the gaps would have been wrong: if the oracle and a shard both go on from last copies, commits can be lost with no gap. Such a recovery counts as a loss.

**Tests.** `a_recovery_that_loses_nothing_stops_no_consumer` in `tests/known-bugs/cases/slots.py`, and
`a_consumer_that_names_no_lsn_goes_on_only_if_a_recovery_is_known_to_have_lost_nothing` in `crates/node/tests/stories/feeds.rs`.

# A slot whose creation timed out was left half made

Status: mended

**Found by** a tester of change feeds.

**How it showed.** Under a short `statement_timeout`, 19 of 32 creations of a `test_decoding` slot got `57014` and left the slot. Of those, 18 never gave a later outbox row.

**Cause.** A creation was four transactions, and could be stopped between any two. The first made the slot, and only the third had writers keep change logs.

**Fix.** Change logs are turned on first. The slot is made by a transaction that finds them on, under the lock that turning them off takes. So any slot is whole, whatever stops its maker.
A cancel or a timeout is held back from that commit on, and a fault after it gives `40003`. Dropping a slot is shielded likewise. A temporary slot whose creation fails is removed.

**Tests.** `a_slot_is_neither_made_nor_dropped_by_a_call_that_times_out` in `tests/known-bugs/cases/slots.py`.
`a_slot_whose_creation_is_interrupted_is_whole_or_absent` in `testing/sim/tests/waits/slots.rs` stalls the oracles at 17 points.

**Cost.** After a fault between the two steps, the database may keep change logs for nobody, until a slot of it is next dropped.

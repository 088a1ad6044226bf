# An advance to a discarded commit destroyed its slot

Status: mended

**Found by** a tester of operators' tools (operators-4).

**How it showed.** A consumer peeked at a commit, `recover` discarded it, and the consumer advanced to it. That succeeded. The slot was then `lost`, and blamed `--longest-snapshot`.

**Cause.** The slot's hold was moved into the discarded span, where no snapshot can be read. The limit of `pg_logical_slot_get_changes` and a streaming consumer's confirmation could move it there too.

**Fix.** A lease knows the discarded spans. An advance into one gets `55000`, which names the last LSN that was kept. A limit or a confirmation in one counts as that LSN.

**Cost.** In a cluster that has ever been recovered, taking a slot makes one more round trip to an oracle.

**Test.** `feeds::the_lsn_of_a_discarded_commit_never_invalidates_a_slot` in `node`, with the planted bug `move-a-slot-into-a-gap`; `tests/known-bugs/cases/feed_recoveries.py`.

# A feed's consumer kept a lost commit, and was not told

Status: mended

**Found by** a tester of feeds and backups (additions-2 and additions-3).

**How it showed.** A consumer had payments 1 and 2, and the table only 2. It had streamed on through a recovery of the oracles and shards together, or had resumed from the slot's own position after a recovery that discarded commits.

**Cause.** Only a cursor inside a recorded gap was refused, or one that named no LSN. A recovery with no witness records no gap. And an LSN says only where to resend from, not what the consumer has.

**Fix.** Such a recovery ends the feed's connection. A slot from before it refuses every start, by the protocol or in SQL, until `pg_replication_slot_advance` has acknowledged the loss. Any recovery that says `nothing shows that the last copies had kept up` counts, and records its span in doubt, from which no snapshot can be imported.

**Cost.** An operator must advance each slot after such a recovery, even one whose consumer was sent nothing that was lost. In a cluster that has ever been recovered, importing a snapshot takes one more round trip to an oracle. The span is a further entry in a map of the incarnation, which 0.5.0 ignores.

**Test.** `crates/node/tests/stories/feeds.rs`, with the planted bug `resume-a-slot-across-a-loss`; `sessions.rs` beside it, with `read-an-unproven-moment`; `tests/known-bugs/cases/feed_recoveries.py`.

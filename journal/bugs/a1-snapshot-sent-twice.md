# A1. A refill lost committed rows when its snapshot was sent twice

Status: mended

**How it showed.** A follower stalled for a second in the middle of a snapshot. The shipment was given up and sent again, and the
copy that it installed lacked rows. Where the lost key held the bounds of garbage collection, an old snapshot read no row in place of `72000`.

**Cause.** Two shipments from one position of the log had equal labels, so the receiver joined the early chunks of one to the later
chunks of the other. A compaction or a later write had moved the chunks' boundaries in between. Nothing compared the copy with its source.

**Fix.** Each shipment's label has a nonce. Apart from that, each chunk carries the count and the hash of all the records shipped so far, and
the receiver works out its own. A copy that differs is never marked whole, and is sent again (`replica/src/group/ship.rs`, `install.rs`).

**Test.** `snapshots::a_snapshot_that_is_sent_again_after_a_compaction_skips_no_key` and `…_in_fewer_chunks_than_had_arrived_ends` in `replica`;
`history::a_snapshot_that_is_sent_again_after_a_compaction_brings_the_bounds`. The planted bug is `join-two-shipments`, which the simulator's fault `resend-snapshot` catches.

**Cost.** A chunk is some 30 bytes longer, and is hashed at both ends. The protocol between nodes is now version 2.

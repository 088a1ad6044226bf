# Ax. With chunks of one byte, a learner's snapshot never ended

Status: mended

**How it showed.** Once, in the simulator, in a run that was not kept.

**Cause.** Most likely that of [A1](a1-snapshot-sent-twice.md), which has just this symptom. With a record to each chunk, a shipment that is sent again after a compaction has fewer
chunks. If more than that had already arrived, each was taken for a repeat, the last one too, and so on for as long as the log stood still. No other cause was found.

**Fix.** That of A1.

**Test.** `snapshots::a_snapshot_that_is_sent_again_in_fewer_chunks_than_had_arrived_ends` fails without it. `moves::a_learner_is_sent_chunks_of_one_byte_to_the_end_while_the_log_grows`
shows that small chunks alone do no harm, and the simulator's fault `resend-snapshot` always uses them.

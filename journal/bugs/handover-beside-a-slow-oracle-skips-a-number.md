# A handover skipped a sequence's number if the oracle was slow

Status: mended from cluster version 7

**Found by** a tester of the core, whose checker saw 1341 and then 1343 near a drain. 0.4.0 has it too.

**How it showed.** A data node is restarted gently while the primary oracle is paused for 0.35 s. No statement fails, yet a client draws 114 and then 116.

**Cause.** A draw stands if a fresh timestamp is within its leader's lease. If that came too late, the coordinator asked the shard again, and dropped the number unless the same leader answered.
It could not tell a leader that had handed over from one that had been deposed.

**Fix.** Each replica remembers the last 16 terms whose `Retire` it has applied. The second request, `Motion::AskAfter`, names the leader that drew, and a successor that knows it to have retired answers in its name.

**Why that is safe.** It is proved here, and has no model. A draw may be given if no later leader had served when it was made.

1. A leader ends in the same instant as it proposes `Retire`, and nobody serves in that term again. So the draw was answered before that proposal.
2. That entry is committed, and terms never fall along a log. So every entry of a later term comes after it, and a later leader that committed anything had it when it was elected.
3. So no later leader had served when the draw was answered. Nor does one repeat the number: the position that is logged before `Retire` covers every answered draw.

Terms can repeat across a `recover`, so a coordinator that has heard of one asks as it did before. Forgetting a term can only skip a number.

**Options that lost.** Comparing the successor's position with the draw's needs no new message, but fails beside other drawers, and is unsafe beside `setval`.

**Tests.** `a_handover_skips_no_number_that_a_late_timestamp_has_yet_to_confirm` catches `forget-who-handed-over`, which is the old behaviour.
`a_successor_does_not_confirm_the_number_of_a_deposed_leader` catches `answer-for-a-deposed-leader`.

**Cost.** One more kind of request, which waits for finalizing. Nothing is stored.

## What remains

By reading, a number is still skipped if, while one draw waits for its timestamp, its sequence is split off to another shard, or the lead passes on again to a replica that has restarted since the first handover.

# BX. A rolling restart failed every transaction at a shard where many had locked wide rows

Status: mended

**How it showed.** 30 open transactions had each locked a row of 15 MB `FOR SHARE`. After a rolling restart all of them failed with `40001`.

**Cause.** A leader keeps its answer to each transaction's latest write, in case that was lost, and a lock's answer holds the row. Nothing bounded their
sum, and a handover logged them all. So it took too long, as [that of a full node](bx-handover-of-a-full-node.md) did.

**Fix.** Of the answers that are over a second old, and have not been asked for since, a leader hands on only the newest 32 MiB (`shard/src/bequest.rs`).

**Test.** `spills::a_handover_leaves_out_large_answers_that_were_given_long_ago` and `a_write_whose_answer_was_left_out_is_not_made_again`. On real processes all 30 now commit.

**Cost.** If such an answer had been lost on its way as well, its transaction [gets `40001`](bx-lost-answer-at-a-handover.md). A bequest has one more variant, which is part of version 3 of the protocol.

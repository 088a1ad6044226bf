# A split or a handover amid a draw skipped its numbers

Status: mended

**Found by** a story of recovery, in which the balancer happened to split a shard.

**How it showed.** A new sequence gave 2 and 3, and never 1.

**Cause.** A leader that leaves logs each counter's true position. That included a draw which it had yet to answer, and which was then asked of its successor. By reading, a handover did the same.

**Fix.** It logs the last position that it has shown to anyone, and answers nothing afterwards.

**Test.** `discarded_draws::a_split_amid_a_draw_skips_no_number`, with a planted bug.

# B18. A planned handover failed transactions that held more than 64 MiB in all

Status: mended

**How it showed.** Seed 2002157 had a `40001` with no fault behind it. On real processes, of 90 open transactions of 900
KB each, those beyond 64 MiB failed when their leader was stopped gently.

**Cause.** A leader handed on only what would fit in one frame, though it logs its bequest in pieces.

**Fix.** It hands on everything. The node's bound on locked rows bounds that. A split sends its locks in one message,
and so still waits until they fit.

**Test.** `sizes::a_handover_passes_on_more_than_fits_in_a_frame`; seed 2002157.

**Cost.** A shard serves nobody while its bequest is logged, which now takes longer if more than 64 MiB is locked. Its
nodes hold copies of the bequest meanwhile. That proved too slow near the node's bound, so [less is now left to hand on](bx-handover-of-a-full-node.md).

# BX. A node that restarted quickly could take over a shard without its locks

Status: mended

**How it showed.** With only rolling restarts and splits, three of some 500 simulated runs failed a transaction with `40001`.

**Cause.** A leader chose its successor just as that was told to stop. The successor applied the bequest, declined to stand, and ended. It was back within the half
second for which the leader goes on asking, and then stood. A bequest is kept only in memory, so it had none.

**Fix.** A successor that has restarted is no longer asked. The leader stands again itself, with its own bequest (`replica/src/group/handover.rs`).

**Test.** `handovers::so_does_one_whose_successor_restarts_after_it_has_saved`.

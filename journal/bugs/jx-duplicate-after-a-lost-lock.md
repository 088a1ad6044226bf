# Jx. A transaction that had lost a lock got 23505

Status: mended

**Found by.** The simulator, in a fresh seed of the sideshow `locked-audits`.

**How it showed.** A statement that moved a row to another key got `23505`, though no order of the transactions could give that.

**Cause.** It had locked the old row, and that shard's leader died. A rival made the same move, and the insert then collided. A commit would have
found the lost lock, but an error ends a transaction without one. A failed check or a routine's own error could come of the same.

**Fix.** Before a client is told of any error of data, the other shards attest to the transaction's locks (`Connection::confirmed`). If one is lost,
the transaction is retried, or gets `40001`. A shard that has refused a write now says so to `Attest`, and since one of 0.4.0 does not, the check
waits for cluster version 7.

**Test.** `testing/sim/tests/rules/lost_locks.rs`.

**Cost.** Such an error takes one more round trip if its transaction has locks at another shard, and waits for that shard's leader.

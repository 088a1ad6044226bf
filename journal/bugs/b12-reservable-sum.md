# B12. A transaction read a reservable balance that its CHECK would refuse

Status: mended

**How it showed.** At REPEATABLE READ, a debit was granted on a credit that its snapshot lacked. The transaction then
read its snapshot less the debit, and stored -30 in another table.

**Cause.** An addition was judged only against the newest version and the other reservations.

**Fix.** Above READ COMMITTED it must also succeed on the row as its transaction reads that, with its own earlier
additions, however those in doubt turn out (`shard/src/verbs/beside.rs`). If not, it is a write conflict: the snapshot
moves if it can, and otherwise the client gets `40001`.

**Test.** `escrow::a_debit_is_never_read_beside_a_snapshot_that_lacks_the_credit_for_it`;
`escrow::such_a_debit_moves_the_snapshot_if_it_can`.

**Cost.** Each such addition also reads its row at the snapshot.

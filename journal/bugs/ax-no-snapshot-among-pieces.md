# AX. A leader among the pieces of a wide row sent no snapshot, and so its shard could stay down

Status: mended

**How it showed.** By reading the work on [wide rows](ex-wide-rows-in-the-log.md), and then in a story. One follower had been cut off for long enough to need a snapshot, and the other died
while a very wide row was going through the log. The first came back, so two of three were up, but nothing was committed until the dead one returned.

**Cause.** A snapshot follows a save, and a replica that held pieces was not saved. To be rid of them the leader had to commit, for which it needed the follower that needed the snapshot.

**Fix.** While a follower waits for a snapshot, its leader saves the pieces with the rest of its state (`shard/src/machine.rs`, `replica/src/group/ship.rs`). Other saves are still put off.

**Test.** `sizes::a_leader_among_the_pieces_of_a_row_sends_a_snapshot_to_the_one_follower_that_it_has_left`, in `sim`. The planted bug is `ship-nothing-among-pieces`.

**Cost.** A shard's state has one more kind of key, which is there only from such a save until the next.

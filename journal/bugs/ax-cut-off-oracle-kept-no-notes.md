# AX. An oracle that was cut off from the map's leader did not note how far the shards had got

Status: mended

**How it showed.** It took the lead when that died. A shard with two wiped disks then went on without a commit that was 5 s old.

**Found by.** A tester of the fixes for lost disks, who had not written them.

**Cause.** It [asked only the leader](ax-oracles-forgot-how-far-shards-had-got.md).

**Fix.** If it knows of no leader, or has no answer, it asks the data nodes (`placement/src/keeper/roll.rs`).

**Test.** `last_copy::so_does_an_oracle_that_was_cut_off_from_the_leader_of_the_map` in `node`, with the planted bug `note-commits-only-through-the-leader`.

**Cost.** While the map has no leader, each oracle asks each data node for its report as often as that sends heartbeats.

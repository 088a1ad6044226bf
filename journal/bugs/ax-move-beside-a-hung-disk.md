# AX. With one disk hung, a move left its shard with no leader

Status: mended

**How it showed.** One data node's `fsync` hung, and another node was drained. Nothing committed for 13 of the 14 s that the disk hung. A move of the balancer's own did the same.
No data was lost. `status` said that a node had restarted and was waiting for the hung one.

**Found by.** A tester who checked every promise, and had not written the code.

**Cause.** A leader swaps one voter for another only if a majority of the new voters can vote. It took any voter that answered heartbeats for one that could, and a node whose disk has hung still
answers them. The newcomer could not vote either: it must first hear from every voter, and that answer waits for a sync. So of the three new voters only one was of use.
The same went for a move of a follower, and for a leader whose own disk had hung.

**Fix.** A voter counts only if it has synced the latest configuration (`replica/src/group/members.rs`). Just before a swap takes effect, that is the entry which announces it.
Those who committed the entry have all synced it, so a dead or hung voter is still replaced, however slow the others are. Of two that are to leave, the hung one goes first.

At first a swap was withdrawn if a voter that it needed had yet to sync it. A tester of this fix found that a drain then never ended beside two slow disks. The swap now stays announced until that voter has.

**Test.** `moves::no_move_leaves_a_group_in_need_of_a_hung_disk` and `moves::a_member_whose_disk_has_hung_is_replaced_even_beside_a_slow_one`, and the unit test `an_announced_swap_waits_for_a_voter_that_it_needs_and_is_not_withdrawn`, in `replica`.

**Cost.** While one voter's disk hangs, a move of another's copy waits, unless the newcomer has already heard from them all. It waits as it does for a voter that is down.

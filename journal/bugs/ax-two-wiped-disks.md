# AX. Two wiped disks refilled from a third that was far behind, and nobody was told

Status: mended

**How it showed.** One of a shard's nodes was down while the other two committed. Those two lost their disks, and all three were started. The shard went on from the third copy,
without those commits and without a word. In the same way `vouch` accepted a disk that was days old, beside a copy that had missed as much.

**Cause.** A replica that restarts asks the other two how far the log had got. If only those that have forgotten ever knew, all the answers agree.

**Fix.** The map's leader hears twice a second what each shard's leader has applied. It now remembers the latest such entry, and tells each data node that joins
(`placement/src/keeper/roll.rs`). An empty replica goes on waiting if the only log that is left ends before that entry (`replica/src/group/restart.rs`).
`status` then says so and names `recover`, which asks first and evicts nobody. If one of the two disks turns up instead, the shard goes on by itself and has lost nothing.
`vouch` refuses likewise, if no log that answers has the entry. `status` then says that every running copy lacks commits, names the disk to save, and says that `recover` would lose them for good.

The entry was committed, so no sound pair of copies can lack it: only a loss that is certain causes a wait, and two disks still refill unasked from a third that kept up.
It is compared by term first, since a leader that was frozen can log as many entries of its own when it wakes.

[Old disks wait likewise](ax-old-disks-that-all-lack-a-commit.md). But if two are given no note, the shard goes on without the entry. Remembering it would then have `vouch` refuse sound disks, so it is forgotten once
the shard's leader has named an earlier one in 60 heartbeats in a row.

What the map's leader has not heard, or has forgotten, [can still be lost](ax-losses-that-no-node-can-see.md).

**Test.** `last_copy::from_a_third_that_had_missed_commits_they_refill_only_on_an_order` in `node`, with the planted bug `refill-from-a-copy-that-is-behind`, and the stories on either side of it;
and `an_old_disk_is_not_vouched_for_if_the_oracles_know_better`, with `vouch-against-the-oracles`;
and `the_oracles_forget_commits_that_were_undone_by_putting_every_disk_back`, with `remember-an-undone-commit`.

**Cost.** Such a shard is unavailable until an operator acts. The answer to a join has one more field, and so has a replica's status, and a replica has one more reason to wait.

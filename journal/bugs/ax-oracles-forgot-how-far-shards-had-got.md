# AX. Two wiped or old disks went unnoticed once the oracles had restarted or changed leader

Status: mended

**How it showed.** One of a shard's nodes was down during a commit, and the other two lost their disks. The power failed too, or the map's leader died.
The shard went on without the commit, and `vouch` accepted an old disk.

**Cause.** [The note of how far each shard had got](ax-two-wiped-disks.md) was only in the memory of the oracle that heard the heartbeats.

**Fix.** Twice a second the other oracles ask the map's leader for the reports that it has heard, as `status` does, and keep notes of their own (`placement/src/keeper/roll.rs`).
Each then syncs its notes, if they have changed, and reads them back when it starts (`node/src/commits.rs`). No commit waits for that, so [some gaps remain](ax-losses-that-no-node-can-see.md).

**Test.** `last_copy::the_oracles_know_of_lost_commits_after_they_have_all_restarted` in `node`, with the planted bug `note-commits-only-in-memory`,
and `last_copy::so_does_the_next_leader_of_the_map`, with `note-commits-only-as-leader`.

**Cost.** Each oracle syncs its log up to twice a second more, and the map's leader sends the nodes' reports and the map to two others as often. Past 250 nodes both are rarer, as heartbeats are.
Data nodes that are put back from copies older than the oracles' folders now wait for `recover`, even if everything has restarted. No message changes, and earlier builds pass over the record.

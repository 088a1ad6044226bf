# A3. `recover` from an oracle that had missed a move erased all three copies of a shard

Status: mended

**How it showed.** One oracle was down while a shard moved or split. Then the power failed, and only that oracle returned. `recover` succeeded.
After a move, the new holders erased their replicas. After a split, nobody opened the heir. Every data disk was intact.

**Cause.** Data nodes kept the map only in memory, so after a power cut the last oracle's was the newest to be found. Its version
leapt, so it passed for the successor of all that they had acted on.

**Fix.**
- A data node syncs each version before it acts on it, and offers it while it waits to start. With no leader of the map, a survey takes the newest
  that any node has, and then asks the nodes which that one names.
- `recover` refuses to restore the map while no holder of some shard answers, names the data nodes that are silent, and fails if a shard's log
  has given up slots that the map does not account for.
- The last oracle's log may end in changes that never committed. So a map carries hashes of its latest versions, and that log counts only if it
  leads through the version that was found.
- A restored map remembers the versions that it skipped. A node that has saved one of those, and holds a replica that the restored map does
  not give it, refuses to start and writes nothing.
- Rosters, node ids and shard ids leap with the version, so none that was lost is used again. A replica is discarded on the roster that its
  group has reached, and no longer on the one that it is aimed at.

**Test.** `crates/node/tests/stories/last_map.rs`, its first four stories, with the planted bug `start-without-the-saved-map`; and
`restore::tests::a_last_copy_keeps_the_end_of_its_log_only_if_that_follows_what_was_committed`.

**Cost.** Each data node writes and syncs the whole map at each change, and starts a move that much later. The node's identity, the map, the
nodes' reports and the map's news have new encodings. After the map is recovered, new nodes and shards are numbered 10,000 further on.

# The losses that the documents admit, and the suspicions about `recover`

Status: nothing is open. One is mended, two would be features, and the rest have no fix or are no bug.

**Found by** a reading of 0.4.0's documents and code.

## No fix is possible

Each has a twin that no node can tell from it, and in which a promise demands just what the cluster does.

| loss | its twin |
|---|---|
| A commit's two disks are lost before the third has it | The third is dead, and the two must acknowledge. Once they are lost, the bytes are nowhere |
| Two oracles lose their disks, and with them a decision that no shard had finished. Nothing warns | A power cut just before that decision. Every disk that is left is the same, and the transaction must be aborted. To have shards log the decision before the client is told would only move the limit to their disks, for a further durable round in every commit |
| A shard loses two disks as well, and its sequences repeat | The same power cut, before the draw. If any disk shows the loss, [every sequence now leaps](../sequences-after-a-recovery.md) |
| Nodes that were given up go on serving a coordinator that reaches nothing else, or `recover` is run on both sides of a cut | The other side is dead. A majority must then serve, and `recover` must work |
| An old disk is the last copy of a split's child, and has no slots | None is needed. The parent let the rows go only once all three copies had them, so all three were lost. `recover` says so |
| An image of the operator's disk from before the founding lets `init` found again that day | The first founding. [See its entry](fx-init-among-impostors.md) |

## Beyond the promises

Both are loud, and take the loss of every copy of a group. A backup serves. No promise covers either, so a cure is a feature, and none was built:

- Commits are promised to survive the loss of one node, and `recover` that of two of a group's three disks. A damaged store is refilled "from the others". If those are damaged too, the promise is only that nothing damaged is served and no copy is given up, which holds.
- The procedure for having "only the data nodes' folders" puts those back under the cluster's own oracles. It does not found new ones.

What each cure would take:

- **Every copy of a shard is damaged, each in another block.** All three are kept, and serve what they can read. To join them, one snapshot must be pieced together from several replicas at one index of the log, and a store would have to name the damaged keys, where it now names only groups.
  `known_bugs::copies_that_are_all_damaged_are_repaired_from_each_other` is expected to fail.
- **All three oracles lose their disks.** The data nodes have a map and resolved timestamps, so new oracles could in principle adopt them and go back to one moment. Nothing founds oracles into an existing cluster.
  `known_bugs::recover_brings_back_a_cluster_whose_oracles_have_all_lost_their_disks` is expected to fail.

## Mended

[A recovery that lost nothing gave consumers `55000`](lossless-recovery-stops-consumers.md). That was first dismissed by reading, since such a recovery makes no gap. The reading missed that a slot also goes by the generation.

## No bug

| suspicion | finding |
|---|---|
| A copy that died while the cluster was idle makes `recover` go back too far | By reading: it names the start of the quiet spell. A shard resolves on while anything commits anywhere, so only commits of the last second before the death lie between |
| `recover` hangs if one group waits for a demoted member, and another has only its last copy | It ends: `reinstatements::recover_ends_though_one_shard_waits_for_a_voter_and_another_has_only_its_last_copy` |
| The scrubber reads no filter blocks | By reading RocksDB: a partition of a filter that cannot be read counts as "may match", so the data blocks answer |
| `backdate` spins if the oracle fails at once | By reading: `ask_primary` fails only after its whole timeout, and pauses between its attempts |

# Two histories have two maps

## The problem

Oracles that go on from old disks give the same versions to other changes, and the same ids to other children and nodes. Only data nodes have the lost map, and they
[replaced it, and erased what only it knew](bugs/hx-split-in-a-lost-history.md).

## Options

| | result |
|---|---|
| Refuse the other map, and restore a backup | Loses nothing, but rows that are on three sound disks stay out of reach. It is what cluster version 6 does. |
| Take the lost map whole, as a last oracle does | Unsound, on paper. Nodes that went back with the oracles are running, and would erase a shard that the lost map had moved to nodes which went back too. |
| Add every lost child to the oracles' map | Not built. A parent that went back whole would give up its rows to a child whose nodes may be gone. |
| Give one of two children with one id another | Not built. The id is in every stored key, and in its parent's log. |
| Keep each shard that the oracles' history serves, and take the rest from the lost map | Chosen. Either side's rows are whole at the moment to which both go back. |

## The rules

1. **Fingerprints say which map follows which** (`placement/src/map/lineage.rs`). Every map already had those of its last 256 versions. Changes are sent to a data node with the fingerprint that they follow.
2. **A node keeps a map that has parted, and opens nothing** (`node/src/saved_map.rs`). The merged map lists that one's fingerprint, which is all that the node waits for.
3. **No split begins while a shard is away.** The balancer always waited for every shard. So if both histories have used an id, the oracles' had all the rows, and the lost child is not needed.
4. **A copy that a node finds unwanted as it starts stays until its slots are seen to be served.** That was so for shards that had moved, and now is for children.
5. **A data node that joins after `init` gets an id that is a hash of its name, address and zone** (`placement/src/map/change.rs`). So [both histories agree on who is who](bugs/data-nodes-joined-in-both-histories.md).

## Wrong guesses

- *The erasure needs the other history to have split too.* Any change would do, since the recovery's own leap used up the id.
- *Only a node whose shards have lost commits can have a lost map.* A split in an idle cluster leaves no commit. Such a node waits for the merge alone, and nothing is discarded.

## What remains

- A node that joined in the lost history is refused until a first run of `recover` has merged the maps. If no older node has the lost map, nothing offers it.
- If a new data node has taken such a node's name but not its address, or the reverse, `recover` refuses until the operator has removed the new one. It also refuses, and changes nothing, if a child's id was given twice after all, which takes an operator's split while a shard has most of its nodes and no leader.
- Where both histories have the same slots, the lost one's copies are [set aside](bugs/recover-erases-a-lost-historys-commits.md). Their changes are in the file of discarded commits, and never in the database.

# Only `recover` chooses between diverged replicas

## The problem

After the oracles go on from old disks, a data node that was away may have a log that conflicts with its shard's, under the same terms. In 0.4.1 such a node decided for itself whether to open its replica.
It asked the other holders for 1.5 s, or for 10 s if one was silent. So safety depended on a timeout, which Guarantees says that it never does.

That mechanism had [three rounds of bugs](bugs/recover-erases-a-lost-historys-commits.md), and two cases on real processes still failed: silent holders were taken for dead, and a node that was away
for a recovery of the oracles had its lost history overwritten. A node that had only missed a recovery could not know which history it was of, so healthy nodes gave up their replicas too.

## Options

None was timed, since no request takes this path.

| option | verdict |
|---|---|
| Make the served shards' terms leap, so that a diverged replica can only be replaced whole | Every shard would need a forced recovery, and a node that was away would still be overwritten unread. |
| Keep the node's own choice, and wait for ever for silent holders | A holder that is gone for good would block the shard, and only an operator knows which is. It leaves the node that was away. |
| Record the choice in the incarnation, which every node saves | That struct can gain no field without a new cluster version, and a recovery must work while an upgrade is unfinished. |
| Treat a shard of suspects as a last copy, and open only the one replica that the recovery names | Suspects report no replicas, so `recover` could not pick the best. Three good replicas would become one, and their sequences would skip. |
| **Evict whoever is away, and send each suspect its orders** | Chosen. It stores nothing new: the record that noted a missed fork is now the quarantine mark. |

## The choice

Before the evidence is erased, each data node is open, a suspect with a durable mark, or evicted. A shard goes on from the suspects' replicas only if its other holders could not have been a majority, or have no replica left.
The rule does not ask whether they *did* go on. The old mechanism tried to, and a leader that was elected and committed nothing leaves no sign.

**Cost.** A healthy node that is away must be replaced. A node that has only prepared in the lost history now waits for an operator, where it used to start by itself.
If the other holders could have gone on and did not, the suspect's better replica is set aside all the same, and its commits are only in the file. The first question gives the resulting time.
`recover` waits 10 s before it proposes to evict a node that falls silent during the run, so that `--yes` spares one that is only restarting. No choice depends on that wait.

The code did not shrink, as was expected: the node's guess went, but two orders and the roll call came.

## Wrong guesses

- *The node needs no durable mark once nobody can miss a fork.* A suspect that restarts behind the fence is no longer told that the oracles lack its commits. The model shows it as `QuarantineOnlyInMemory`.
- *The node can write that mark as it hears of the fence.* It may restart first, and then looks just like a healthy node that restarted. That confusion was the third round of bugs. So `recover` asks for the mark, and waits for the answer.
- *Evictions can come first.* An eviction counts as a recovery in the map, and a node that waits with a lost split then takes its split for given up. The maps are merged first.
- *A recovery can end once no node reports that it is a suspect.* One that restarted said "starting" for 125 ms, and the recovery ended in that gap. It was safe, since the node kept its mark, but needed a second run. A story found it.

## Tests

The stories of `diverged_replicas` catch the planted bugs `leave-a-silent-node-unevicted`, `forget-a-quarantine`, `choose-before-all-have-declared`, `look-only-for-a-leader` and `set-aside-a-majority`.
The model `set_aside` has the mark, the eviction and the silent holders. It has one suspect, and so not the count of a majority.

## When no primary is left to ask

A node learnt that it had diverged only from a primary. If the oracles went on from old disks, and lost their majority before that node returned, the recovery opened its replicas unexamined, and a commit could be half kept.

| option | verdict |
|---|---|
| The surviving oracle answers for its history, without a majority | It was the first plan. But the survivor may be the oracle that never saw the second history, and then it has no evidence. |
| Only the shards log the successions, before they meet a primary | Built next. A story still tore a commit: nodes on old disks held an election, which hid their loss, and never met the primary. |
| Only the data nodes note them, as they start | A node that keeps running can abort a commit in the second history with no restart. |
| Hold every replica against every other's records | An idle shard may keep the successions of a history that it met and never relied on, and would then accuse all the others. |
| **All three keep them, and `recover` goes by the latest** | Chosen. That is the check which a primary would have made, so the model `histories` stands. It costs each shard one command at an election of the oracles, of about 25 bytes for each earlier one. |

There is a story for each of the three witnesses, with a planted bug, and one in which a node has only missed elections. "The latest" is by the primaries' clocks, so oracles that come back from old disks
with their clocks set back as well can still defeat it. The new command waits for cluster version 8. No node can be away while that is finalized, so no earlier fork can be outstanding then.

## What remains

- A change that stands is still listed once the shard has forgotten that version of its row.
- A prepare within two seconds of the moment at which running oracles' disks were copied has a ticket that both histories reserved. That disk is just what a power cut could have left.

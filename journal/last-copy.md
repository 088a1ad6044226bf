# The last copy, and one command after a power cut

**The problem.** With two of a shard's three copies gone, the third waited for ever. If one of the two had merely restarted empty,
`status` advised `vouch` for it, which was refused. And a power cut from which one machine did not return took four `vouch`
commands in an order that nothing told: two oracles, and then two data nodes, which cannot start until the map has a leader.

## Vouching for all

The word is about disks, not about who is gone, so `vouch --all` needs no names. It notes each running node's boot, and then
vouches, round by round, only where a group has a member down, a majority of whole logs and a whole copy. A node that starts or restarts
later is not covered. One look was not enough: in the drill a data node had yet to make itself known, and was left waiting. So the command looks for 3 s. `status` and both commands work from one analysis (`placement/src/diagnosis/prognosis.rs`), so the advice
is what the command will accept.

## Making a group anew

| option | why not |
|---|---|
| Start two empty nodes under the lost ones' names. The restart rule already refills those. | The old disks could come back under the same ids, with committed entries that contradict the new ones. |
| Append a configuration with one voter to the survivor's log, as etcd's `--force-new-cluster` does. | Another replica may have committed entries beyond the survivor's log. Raft takes those as settled, so it would panic or never catch up. Each such replica would have to be found and wiped. |
| **Leap**: apply the whole log, and restart it 10^12 entries and 10^6 terms further on. | Chosen. Every other copy is then hopelessly behind, and can only be sent a snapshot. It reuses the end of a snapshot's installation, so it is as safe against a crash. |

The survivor's uncommitted tail is kept, since a dead leader may have acknowledged it.

**Shutting out the lost.** They are *evicted* in the map before any shard leaps. An evicted node halts when it hears, is refused
when it joins, and is left out of routes. Our first version left them in the group's goal. Reading the story of two frozen copies that
wake showed that they would be taught, become voters again, and then halt on hearing of their eviction, taking the majority with them. That is now
the planted bug `salvage-and-await-the-lost`.

## What each group must make up for

- **The map** may lack changes that nodes have acted on. Nodes hold only committed versions, and data nodes save each before they act on it, so the newest of those is
  taken. Its version leaps too, as do its rosters and ids (`placement/src/map/restore.rs`). An oracle that has restarted alone used to wait for a second to confirm its charter. It now opens its
  replicas after 5 s, so that there is something to ask.
- **The oracle** may lack reservations. The wall clock would usually cover that, but no promise may rest on a clock. Each shard now
  reports its latest commit or lease, and the oracle resumes a minute above all of them. The minute is a guess at timestamps that were
  issued and never reached a shard. The catalog's epoch leaps, so that no coordinator trusts its cache.
- **A shard** may have missed a split, and would serve rows that its heir serves too. It gives up every slot from the next shard's first, if that has inherited, and otherwise cedes them again.
  It may have missed a definition, so the catalog's epoch leaps before it serves. That has coordinators check their caches, and voids the graves of
  dropped tables. It may have missed draws of OIDs, so it counts its salvages, and each adds 2^24 to them.

## Prepared rows whose home lost its decision

They are rolled back, like those of any transaction with no decision. We looked for a way to do better, and found none that is free.
Another shard may have committed its part, but a version bears only its commit timestamp and not its transaction, and nobody records who
the participants were. Either record would cost every transfer something, for an event that also loses whole prepares, which nothing can mend. So the
command says that a transaction may be left in part. Where the survivor was up to date nothing is lost or torn, and the simulator's exact
checker and the drill (`--schedule losses`) both demand that.

## What is left

- Two lost copies that still run, cut off from the map but not from some coordinator that is too, go on serving it. Only switching them off prevents that.
- An heir's last copy that missed its rows is [sent them again](bugs/ax-heir-with-no-rows.md), unless all three copies once had them. So an old disk as the last copy may have no slots. The command says so.
- The seeded search has no such fault: with other faults about, it cannot know that the survivor lacks nothing.

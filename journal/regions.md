# A cluster that is stretched over regions

## The problem

Release 0.4.1 already survived the loss of a site if its zones were regions: with round trips of 30, 60 and 60 ms, commits resumed in about a second, and none was lost. But it lacked placement.

- Leaders were everywhere, so a whole transfer took 154 ms.
- After ten times `--replace-after`, repair gave one region two of each shard's three replicas. `status` then said `healthy`.
- A far node counted as slow for ever.

A standby cluster, fed by the stream of changes, is the other design. It allows two regions at any distance, but loses the last two seconds and needs an operator's word. It was not built. Stretching needs no change to commit, or to Raft's safety rules.

## What was chosen

| question | choice | what lost, and why |
|---|---|---|
| where the list is stored | A new variant of the map's `Establishment`, from cluster version 8 | A new field: postcard goes by position, so every older map would need converting |
| what `give-up` records | Nothing but that the region is off the list. The most replicas that a region may hold follows from the list's length | A state for each region: it would need rules for a region that returns. Now its nodes simply rejoin, rank last, and are given replicas again as soon as that spreads them better |
| a node in an unlisted region | Refused as it joins; `regions add` lists a new one | Accepting it: `eest/1a` would count as a fourth region, and hide that east had a majority |
| who keeps a region from a majority | The balancer's `refill`, the commands, and each Raft group's choice of swap | The map's `Move`: `recover` must be able to aim a shard at its last copies wherever those are |
| founding | `init --regions` checks the layout, founds as usual, and then does what `regions prefer` does | A new `LayOut` message: the cluster version is not yet 8 while a cluster is being founded. This way an existing cluster is stretched by the same code |
| where leaders go | Replica sets are ordered by region, and a leader hands over to any ready voter in a better region | Having the map reorder them when a region goes down: that needs a verdict that it is down, and the map's own leader may be there. Handing over to any better-ranked voter: in a cluster with no regions that adds a second handover to each failure |
| slowness | If the first neighbour to answer is in another region, a node's sample is only how late it woke, and its disk's sync | Subtracting each neighbour's least round trip: a route that lengthens for good would leave a node slow until that minimum was forgotten |

With three replicas, *every* neighbour of a data node is in another region. So the rule for a lone node is the usual case, and not the exception that it was expected to be. A node whose own link is slow is therefore not noticed in such a cluster.

## Every quorum spans two regions

It is not enough that each replica set does. A group goes from one to the next by swaps of voters, and a silent voter is demoted and promoted again meanwhile. `crates/cluster/multiraft/src/configuration/regions.rs` counts *seats*: the voters, and the demoted, since those regain their votes as soon as they answer.

**A wrong guess** was that giving the existing rule for zones a third level would do. That rule counts only voters. With five replicas, take voters E1, C1 and W1, with E2 and C2 demoted in that order, and a goal that replaces E2 by E3. A newcomer takes the seat of the *last* of the demoted, which is C2. If E2 then answers, east has three votes of five.

| option | verdict |
|---|---|
| Let the newcomer take any demoted seat | No. Reinstatement reads a promotion as a swap with the last of the demoted, and its model rests on that |
| Refuse the promotion | Safe, but a group with a region down could then never replace a dead node elsewhere |
| **Refuse it, and first put the unwanted member last** | Chosen. That step has no swap before or after it, so both configurations have the same voters and the same demoted. The model of reinstatement starts from either order |

A random search changes goals and silences nodes at any step, with three replicas and five. It checks every configuration and its reinstatement, and that the group reaches its goal once all are back. It must also fail with the rule left out. A second property test does the same for the balancer's moves and splits.

## What distance uncovered

**`init` could take a minute, or give up.** An oracle does not copy the founder's bootstrap record if the founder has meanwhile asked it where it stands in order to found. `init` repeats its request, and the founder went on asking in that way after it had written its record. At 60 ms the others were nearly always asked in the middle of their own round. The founder now stops once it has a record. The first simulated story with distances found this.

# A shard meets each primary oracle

## The problem

Two oracles and two copies of a shard go back to old disks, while another shard that has finished a later commit is away. [That tore the commit](bugs/ax-torn-commit-after-four-lost-disks.md).
The first mend checked only as a data node starts, and partly by timestamps. A node that was merely cut off never checked, and clocks that went back with the disks passed.

A request carries a timestamp and nothing of its history. So a shard cannot tell by itself that it should check.

## Options

| option | verdict |
|---|---|
| a data node polls the oracles, and stops serving when it has not heard for some time | It goes by a clock again, and an idle cluster would pay |
| check whenever the lease is renewed | A lease is counted in timestamps, so oracles whose clocks went back stay within it |
| check each new connection | A coordinator that was idle keeps its connections, and has seen nothing that is lost |
| send the primary's number with every request and finish | About ten bytes each, and a second form of every message |
| draw the oracles' Raft terms at random, so that a position names its history | No new format at all, and my first choice. But terms count forced recoveries, in millions, and a recovered term must pass every lost one |
| **a coordinator introduces each new primary to each shard, which checks and logs its number** | Chosen |

The answer is in the shard's log, so it holds for later leaders and for children, and a second coordinator's introduction asks the oracle nothing.
If the log has the last primary that the shard met, then the terms up to that one mean the same in both, and the comparison of positions is exact.

A transfer pays one lookup in a small table for each request. After a change of primary, each shard's first request waits for three round trips to the oracle, one sync there and one of its own.

## What had to follow

- **A finish must not raise the position past the term that was met**, or it would overwrite the evidence. Such a finish is not trusted: the leader asks the oracle, and meets it first.
- **Nor is a finish trusted whose transaction was in doubt at the meeting.** It may have been on its way since before the restore, from a term of the same number. A third story holds one back to show that.
- **Only a primary whose decisions were acted on must survive.** At first any that had been met counted. That would have shut sound nodes out for good, after a loss that cost only some snapshots.
- **An introduction says where the primary is.** Without that, each data node found out for itself that the last one was frozen, and a failover took up to 770 ms against its limit of 700.
- A leader that finds a loss restarts its node, which reads each log back to its last meeting and stays out. At first it read only to the last position, and so could miss the meeting.

The oracles keep their last 1,024 primaries. One older than that is taken as forgotten, not lost, since a shard may be idle for any time.
All of this starts at cluster version 7. Until then the check at the start, with its timestamps, is the only one. The stories are in `four_disks`.

## What the model found

The design was first built without a model, and passed its stories. `testing/model/src/histories.rs` has no clocks. Writing it showed three holes:

| the hole | the rule |
|---|---|
| A shard had met a primary, and acted on nothing of it. That one was lost. Its finish arrived while the shard was asking the next, so the question had left it out | If the primary that it relies on changes during a meeting, it asks again |
| A finish was trusted if its term was no later than the one that was met. After two restores, an earlier term can be of another history | Only a finish of the very term is trusted |
| The oracle's own answer came from a lost primary, and the meeting that it set off was with the next | An answer counts only if no meeting ended since the question |

The model has one copy of the oracles' disks, put back any number of times. It does not cover going to an older copy and then forward to a newer one, with a coordinator frozen in mid-commit across both.
A finish names its primary only by term, so only the primary's number in each finish would rule that out.

# Reinstating a demoted member with no operator

## The problem

A and B vote, and C is [demoted](demotion.md). Two things are promised:

1. With any one node down, the rest serve. So if C returns and A is lost, B and C go on.
2. With a zone down, others may restart. So with C down, B restarts on any disk, and A and B go on.

Release 0.4.0 kept only the second ([K2](bugs/k2-one-node-dead-and-nothing-commits.md), [K4](bugs/k4-bad-link-demotes-a-sound-node.md)). No rule within the group keeps both.
Let A be cut off, and B and C commit by 1. Then cut C off, put B's old disk back, and mend A's link. A and B see just what they see in 2, and go on without that commit.
The model finds the like in 8 steps (`ReinstatementsAreRegistered`).

## Options

| | result |
|---|---|
| Take demotion out | Keeps 1, and loses 2 altogether. |
| Demote only a member whose machine refuses connections | Not built. Such a member must restart, and so loses nothing. But a zone without power is silent, so most of 2 would go. |
| Promote at the first answer, with no wait for a tick | Built, and kept. It shrinks the window to three commits: a story kills the second node after 40 ms. But a node that thaws *after* the other has died still stopped its group. |
| The map records a reinstatement | Not built. It cannot serve the oracles' own groups. |
| Serve only once the oracle has recorded the new leader's position | Unsound, on paper. B can win, forget before that, and help A to the same term. |
| A register at the nodes of the other role, written to most and read from most | Unsound. The two majorities may share only the keeper in B's zone, whose disk is put back with B's. |
| The same, written to all and read from most | Built, and [wrong](bugs/oracle-restart-with-half-the-data-nodes-down.md). One zone may hold half the data nodes, or most. |
| Written to all, and read from any two | Unsound in the model `register`. Both may lie in the zone that is put back. |
| Written to all, and read from two zones | Not built. It needs cases for clusters with no zones, two zones and five copies. |
| Written to all, and read from most of any one of the keepers' own groups | Chosen. Those are up whenever that group serves, and their disks are not all old while the promises hold. |

## What remains

If an oracle and a data node are both lost before a returning member is promoted, its groups wait for either, or for `vouch`. With three zones for A, B and C, the argument above has nobody outside it,
so no safe rule avoids that while 2 holds. That is two nodes down, so 1 does not speak of it. Release 0.3.0 served there, if the member had not restarted.
A shard could do with two oracles if its entry went through the oracle's log. That would be a second mechanism, and was not built.

If a candidacy is registered and C goes away again before it votes, restarts wait for C, or for `vouch`, until the group has logged two more configurations. To keep that rare, only a candidacy that has won a pre-vote is registered.

A keeper that had been given up for lost lacks the entries for up to 10 s after its return, and meanwhile counts as an old disk. The model `members` takes the register to be one sound variable, and has only three copies. Five are covered by the random faults of `multiraft`.

## Wrong guesses

- *An entry is outdated by any log of a later term, or of the same term and a later configuration.* The model gave a term two leaders in 21 steps, by a stale answer. And a later term may be a rival's that never commits.
  An entry is now only a configuration's number, and is outdated by that number plus two, which proves that one of the rivals committed.
- *Only voters' logs set a restarted replica's floor.* C can help to commit the new leader's first entry before it has the one that makes it a voter (`TheReinstatedSetFloors`, 14 steps).
- *A demoted member that is replaced need not be asked.* It may have stood, with the newcomer's vote. That showed only with four replicas, after 24 million states (`TheReplacedAreWitnesses`).
- *Register whenever the pre-vote is won with the demoted counted.* A and B alone win that too, so an ordinary election made the next restart wait for C. Two old stories caught it.

## What the model covers

| from | replicas | elections | old disks, in turn | states | in the gate |
|---|---|---|---|---|---|
| C is demoted | 3 | 2 | 1 | 4.3 million | yes |
| three voters | 3 | 1 | 2 | 3.0 million | yes |
| D's promotion is joint | 4 | 1 | 1 | 0.8 million | yes |
| three voters | 3 | 2 | 1 | 21 million | no |
| C is demoted | 4 | 1 | 1 | 34 million | no |
| C is demoted | 3 | 3 | 1 | 47 million | no |

## The simulator

It had been made to wait 2 s, and for every promotion, before it took nodes away for good. It waits for neither again, and draws a `demote_after` of 2 s again.
It takes an oracle and a data node at once, as before, unless a member is demoted at that instant. Then it takes the second once no survivor is demoted. With both taken at once, 1 seed of 874 met the wait that remains.

# Demoting a silent voter

## The problem

A restarted replica must hear from every other voter, since its disk may be old ([the restart rule](restart-rule.md)). So with a zone down, one restart of a data node stopped 3 shards of 12,
and one of an oracle stopped everything, until an operator vouched.

## Options

| | result |
|---|---|
| Trust a disk after a timeout | Not built. It loses commits whenever the disk was old. |
| Demote, and let the demoted member count again as soon as it is back | Unsound. The model gives one term two leaders in 15 steps: A wins with C's vote, forgets, asks only B, and wins again. |
| Demote by the steps of a move, and promote in the same way | Chosen. It holds in every order of a demotion, a promotion, two elections and one old disk, which is about four million states. |

The price is that a member which was away for over 5 s is of no help until it has caught up. If a second dies in that time, the group waits for it or for `vouch`, where it used to elect a leader.
One existing story met just that, and now sets a longer delay. Five seconds is a guess: longer than a restart, so that a rolling one demotes nobody. No other value was raced.

That price broke the promise that the rest serve with any one node down. [Reinstatement](reinstatement.md) has since removed it.

## Decisions

- **The quorum never shrinks.** Two voters need both anyway. But three voters of five would commit on two disks. `raft` knows only majorities, so it is given a fourth voter that never answers.
  Every quorum is then a majority of the whole group, which is also what makes `vouch` safe: it just counts the demoted again.
- **Nothing new is stored.** The demoted are the first learners, as many as the goal has places that no voter fills.
- **A demoted member stays a learner though the map has replaced it.** If it returns before its replacement has a copy, it votes meanwhile.
- **History waits for the demoted too**, since one of them may be the last copy.
- **A replica that is still asking is not silent.** Otherwise one cut link could have it demoted and promoted for ever.

## Wrong guesses

- *A replica set is reached only when it has no learners.* Then a move that was called off could not end while a member was demoted.
- *A demotion matters once it is committed.* It takes the vote as soon as it is logged. The simulator stopped a node in between, and the group stalled, so the status now shows it from its announcement.

# A group with every member up waits for a dead keeper of the register

Status: open

**Found by** the simulator, in seed 1799575638077379 of a tree near `edac5d10`. It was traced from that run's record, and not replayed.

**How it shows.** The map has no leader, though all three oracles are up. Two say `restarted, and is catching up with the others`, and the third `waits for every other voter, since a member is demoted`.
Transactions go on, but the map cannot change, so no dead node is replaced. By reading, `status` advises no `vouch`, since it does so only if a member of the group is down.

**Cause.** It takes all of these. A and B vote, and C is demoted.

1. A data node dies. It is a keeper of the oracles' [register](../reinstatement.md) until the map gives it up.
2. B is cut off. A logs an entry, which reaches only C, and A steps down before it can promote C.
3. A candidacy that counts C is written to the live keepers. The write never ends, but reads find it.
4. B restarts, and A comes back on an old disk. Both find the candidacy, so C's log is their floor, and only C can win.
5. C must first write to every keeper. Only the map can give up the dead one.

**Whose fault.** The product's, though nothing is lost and the wait is safe. It is the [known wait](two-nodes-lost-as-a-third-returns.md) for a keeper, with a voter that is up and of no help in place of a dead one.
The guarantees allow for that wait only if an oracle is lost. The simulator is right to report it, and is unchanged.

**What was not done.** A and B cannot ignore C's entry, since they cannot tell that the candidacy never stood. C could stand off the register if a majority of the voters backed it,
but that changes the election, and has not been modelled.

**Way round.** Bring the data node back, or vouch for C. The story shows the latter for the replicas alone. It was not tried with the command.

**Test.** `a_word_ends_the_wait_of_voters_that_restart_behind_the_demoted` stages the same three waits, and ends them.

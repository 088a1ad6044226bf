# A group with every member up waits for a dead keeper of the register

Status: mended, unless no voter has the last term in the demoted member's log. `status` then says what to do.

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

**Options.** A and B cannot tell that the candidacy never stood. But they can tell how much of C's log it could have committed.

| option | verdict |
|---|---|
| C stands off the register if both voters back it, and leads with their quorum | Unsound, on paper. A votes for C, forgets, misses the half-written candidacy, and so asks only B. B then votes for C too, forgets in turn, and asks only A. The term can have a second leader |
| C sends its log to a voter with no election | Probably safe, but it needs new messages, and snapshots that no leader sends. Not built |
| **C's log sets the floor only as far as the start of its last term** | Chosen. A leader logs a reinstatement as its second entry. So while C's log shows C as demoted, C can have helped to commit only that term's first entry and what precedes it. Any log of that term has those |

In the seed, B had entries of the term in which A wrote to C. So now A and B elect a leader by themselves. Nothing new is sent or stored. The model `members` has the lower floor, and still finds a lost commit with none.

**What remains.** If C alone has a term's first entry, the logs look the same whether or not a reinstated C helped to commit it. So only C can be elected, and it needs the register.
`status` now names C, says to bring back the keepers, and otherwise to vouch for C alone. A word for A or B would drop that entry.

**Tests.** `voters_that_restart_behind_the_demoted_go_on_without_the_register` stages the seed's wait. `voters_that_lack_the_last_term_of_the_demoted_wait_for_the_register_or_a_word` stages what remains,
with two old disks because that is simpler. Each catches a planted bug. `status_names_the_one_member_that_can_be_elected_while_a_keeper_is_down` follows the advice in a whole cluster.

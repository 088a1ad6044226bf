# K4. A machine with a bad link demoted a sound one, and then died

Status: mended

**Who found it.** The audit of release 0.4.0, by reading, and then on real processes.

**How it showed.** `data-1` could not reach `data-3` for 15 s, and was then killed. Its shards stopped, though the other two had never failed.

**Cause.** A leader called a member absent on its own evidence, and so made itself indispensable.

**Fix.** A leader probes a silent voter by way of its relays, and demotes none that a relay reaches. Oracles now relay for each other. This needs no new message, so it works below version 7.
If a member is demoted all the same, the other two [reinstate](../reinstatement.md) it.

**Cost.** While such a link is cut, a replica at either end that restarts waits for the other, as in 0.3.0. The other two serve meanwhile.

**Test.** `demotions::a_member_that_only_the_leader_cannot_reach_keeps_its_vote` and `reinstatements::the_rest_serve_when_a_zone_loses_its_links_to_another_and_then_dies`.
The planted bug is `demote-across-a-cut-link`.

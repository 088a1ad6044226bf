# Each new leader began the wait before a demotion again

Status: mended

**Found by** a tester of the core.

**How it showed.** A node had been dead for 6 to 9 s, another restarted, and a shard waited for `vouch`. A lead had moved meanwhile, as one does in a rolling restart.

**Cause.** Only a leader timed a member's silence, from the start of its term. Followers sent each other nothing.

**Fix.** Once a second, each thread pings the voters' nodes that it has not heard from, and each replica times their silence. A new leader goes by that.
Holding leads still while a voter is silent would have been cheaper, but would not cover an election.

**Cost.** At most a ping a second on each idle link between neighbours. After a change of leader, a node may be demoted up to a second early.
Pinging twice a second broke the bound on an idle group's frames: 6.28 a tick, against 6.

**Test.** `a_dead_voter_is_demoted_in_six_seconds_whenever_the_lead_changes_hands`, which catches `time-a-silence-by-each-leader`.

# KX. A coordinator that was paused while every oracle was replaced never served again

Status: mended

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** It logged nothing, and `status` showed it as up.

**Cause.** It tried only the oracles of its own map, and asked the data nodes for a newer one only after a recovery.

**Fix.** A node whose heartbeats have gone unanswered for 3 s asks a few data nodes, and takes a map that has later oracles.

**Cost.** While the map has no leader, each node sends a few more small requests every 3 s.

**Test.** `oracles::a_coordinator_that_was_paused_while_every_oracle_was_replaced_serves_again`. The planted bug is `ask-only-the-known-oracles`.

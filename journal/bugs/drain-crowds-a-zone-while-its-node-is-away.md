# A drain put two copies in one zone, if its node was briefly down

Status: mended

**Found by** a tester of the core.

**How it showed.** A node was being drained, and the only other in its zone died. The first was down for 8 s as the second was given up. The drain then ended well, with two of every shard's three copies in another zone.

**Cause.** A draining node counted as gone the moment that it was silent. So its drain was not called off, and the balancer did not wait for a better node either.

**Fix.** It counts as gone only after `--replace-after`, like any other. The balancer also waits for a node that is down, better placed and already has a copy, until that is given up.

**Test.** `zones::a_drain_is_called_off_though_its_node_is_away_as_its_only_heir_is_given_up`, with a planted bug.

**Cost.** If both nodes are dead for good, the repair begins a minute after the second death, and not the first.

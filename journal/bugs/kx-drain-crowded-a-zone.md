# KX. A drain put two replicas in one zone, with no `--force`

Status: mended, unless the heir dies after the drain has begun and stays down until it is given up

**Who found it.** A tester of the core, on real processes.

**How it showed.** A zone had two nodes, of which one had been down for 5 s. `node remove` of the other succeeded, and left two of a shard's three replicas in another zone.

**Cause.** The command counted all active nodes, and the balancer chose only among those that run.

**Fix.** The command counts those that run as well. The balancer leaves a copy on a running node for as long as a better heir is down and not yet given up.
After that it takes what there is, as it would for a lost node: the map does not record whether a drain was forced.

**Cost.** Even a forced drain may wait a minute for such an heir.

**Test.** `zones::a_drain_is_refused_while_the_only_heir_in_its_zone_is_down` and `a_drain_waits_for_an_heir_that_is_down_rather_than_crowd_a_zone`.

# An oracle's restart stops the cluster while half the data nodes are down

Status: open

**Found by** a tester of recovery.

**How it shows.** A zone with half the data nodes is down, and an oracle restarts. Nothing commits until `vouch`. 0.4.0 goes on.

**Cause.** Since 122933e4, `Register::visit` needs a majority of the keepers.

**Fix.** None has been tried yet. 

**Test.** None yet.

# AX. A shard with two sound copies waits, if a voter is lost before a promotion

Status: mended

**How it showed.** On real processes: stop a data node for 7 s, start it, and kill another within a second. Nothing commits until that one returns, or `vouch` is run. Release 0.3.0 served.

Two simulator seeds end with "the healed cluster does not replace its dead", and failed in release 0.4.0. They were among some 2,000 that were tried.

```sh
./dev sim --seed 2015
./dev sim --seed 1584 --fault harry-split
```

**Cause.** In the first, one member is demoted, and a voter is lost for good before the promotion. That is the price of demotion. The second also ends with sound copies and no leader, and was not traced.
The simulator waits for promotions before it takes a node for good, but did not see this one outstanding. `may-stop` may have the same gap.

**Fix.** That guess was wrong: in both seeds the simulated operator had vouched, in vain. The wait on real processes is [K2](k2-one-node-dead-and-nothing-commits.md), and the seeds are [K3](k3-two-sound-copies-stay-down.md).

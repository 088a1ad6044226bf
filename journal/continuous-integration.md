# CI is fixed, and its stages run side by side

## The problem

A cold run took 29 minutes on 32 cores, with every stage in turn. It drew fresh seeds in 15 of 16 property tests, in the twin and in the drills, so a red run
need not be the change's fault. Two checks could not fail: `known-bugs` passed with `/bin/false` as the database, and the test of garbage frames was refused for its version.

## What was chosen

All figures are from one 32-core machine that others were building on, at a load of 30 to 110. They overstate an idle machine's times.

| stage | seconds |
|---|---|
| lints and doc tests | 102 |
| 1,106 simulated tests, at the lowest priority | 164 |
| 544 tests on real clocks, with four cores to a cluster | 227 |
| 14 compatibility checks | 265 |
| all, side by side, with a warm build | 266 |

Their sum is 758 s. No other change was timed by itself, but for `known-bugs`, whose five minutes left the gate.

- **Two runs of nextest, not one.** Tests of real clusters mostly wait, and in one run they would hold every slot meanwhile.
- **One target folder.** A second, for Clippy, would compile the C libraries again. nextest is given the list of binaries, so Clippy's lock does not hold it up.
- **Only RocksDB and the tools are cached outside the checkout.** Cargo judges by file times, so a target folder that clones shared could test stale code.
- **Planted bugs** try the seed that last caught them. The rest share one queue, seed by seed. Before, each bug had every core, though four in five are caught by seed 20. With
  an empty record, all the tests of seeds took 25 minutes of CPU.
- **Ports.** The compatibility checks need the package registries, so they cannot have a network namespace. `local run` holds their ports, and PostgreSQL is started on another port if it cannot bind.
- **The simulator's 14 test programs were not merged.** The gate met its target without that.

Below 16 cores the stages run in turn. No whole run was made on two cores. By adding up CPU time, a cold one there comes near 90 minutes.

## The two false alarms

Both seeds already passed on today's code, which showed nothing. So the mends were tried at `aed15c83`, where both fail without them and pass with them.

- The time to settle now counts from the map's last change, within the same total of 110 s. That alone mends its seed.
- The least `spill_bytes` that a seed draws is 16 and not 1. Every row still spills, since a lock alone counts 256.

## Wrong guesses

- That drawing the migrations, the locked audits and repeats across a split would uncover failures. 3,031 fresh seeds all passed.
- That a stale record of seeds would cost hours. A seed takes half a second, and the worst bug needed 518.

## One client

The workloads, the simulator and the protocol tests each had a PostgreSQL client. The first already ran over any stream, so it became `pgclient`. The other two keep their
interfaces, and have lost their own framing, login and cancel keys.

# A new leader has the oracle leap past the old lease

## The problem

Commits must resume within 300 ms of a crash. With [commits carried](carried-by-default.md), the check of the promises missed `available` in 7 of 56 faults on a busy machine, with gaps of 0.53 to 0.98 s.
**The guess was that carrying had added the time**, by the takeover and the replay. It had not.

The fleet's 416 ms was no miss. That primary lost its power, for which 700 ms are promised.

## What a gap is made of

This is the longest that any client went without a commit in the simulator, less the 40 ms for which it rests. Each range is over four seeds, with four data nodes and eight shards. An election after a crash takes 25 ms.
"Heavy" is 48 clients that never pause. Simulated processors are infinitely fast, so it shows the cost of more rows in doubt, and not of a backlog.

| ms; logged, then carried | light | heavy | light, with one serializable client |
|---|---|---|---|
| a data node crashes, before | 97 to 150; 116 to 157 | 76 to 154; 74 to 158 | **210 to 310; 208 to 263** |
| **the same, with the leap** | 8 to 53; 7 to 30 | 8 to 15; 6 to 30 | 7 to 56; 7 to 28 |
| the primary crashes | 8 to 12; 6 to 20 | 8 to 21; 6 to 20 | 8 to 22; 6 to 16 |
| a data node freezes | 490 to 545; 486 to 554 | 477 to 541; 469 to 558 | 496 to 544; 487 to 555 |
| the primary freezes | 513 to 560; 502 to 575 | 492 to 553; 485 to 573 | 513 to 559; 499 to 573 |

So neither carrying nor load adds anything that shows. A freeze is the 400 to 500 ms until it is noticed, and the lease has ended by then. A crash was nearly all the lease.

**A serializable transaction stretches the lease.** Its watch has a deadline 250 ms ahead, and the lease is renewed to 100 ms beyond that. A watch that runs out is renewed for 500 ms, and then for 1 s,
which may be what a busy machine's gaps were. No story of a failover had a serializable client. [Quick failover](quick-failover.md) had cut the lease to 200 ms, and overlooked this.

A handover waits for live watches too. On real processes, a shard that went back to its restarted node stopped commits for 260 to 330 ms, in the middle of the next fault.

## Options

| option | verdict |
|---|---|
| Shorten the first deadline, by counting it from an estimate of the present | Not built. Slow and distant commits would renew more often, and each renewal stretches the lease again |
| Have the takeover end the old leader's watches at the oracle | Not built. Each decision would have to name its watches' leaders, and the plain lease would remain |
| Ask for as many timestamps as the lease has nanoseconds left | Needs no new request. But each shard of a dead node would add its own leap to the others' |
| **Ask the oracle to go straight to the lease's end** | Chosen |

The lease is counted in timestamps, and no rule of safety ties those to a clock. The leader still waits for a confirmed timestamp above the lease, so the request is only a hint, and no model changes.

## Costs

- Timestamps run ahead of the wall clock by the leap, and take ten times as long to come back. A new primary already starts up to 2 s ahead. Leaps that have not been made up may total 1 s, so that a flapping node cannot drive them on. Past that, a leader waits as before.
- A leap ends the other shards' leases, so their next reads wait for one round of the log. Serializable commits that are under way renew their watches.
- The halves of a split wait 100 ms before they ask. A child cannot confirm its parent's draws, so a leap at once would make sequences skip numbers. At first they did not ask at all, and the run below showed what that cost.

## On real processes

This is the check of the promises with all its workloads and only `kill-data` and `kill-primary`, for 45 s, with each fault held for 1.6 s and not 6. The machine was shared, with its compilers paused.
A gap is the check's own, for each of three coordinators. It includes up to 80 ms of its probe's rest, so the check allows 380 ms.

| ms | before, in a release build | with the leap, in a debug build, and none for splits |
|---|---|---|
| a data node is killed, four times | 147 to 413, median 273. Two were over 380 | 90 to 288, median 129 |
| the primary is killed, five times | 103 to 281 | 91 to 376 |

The probes share one Python process, which was often late: in the gaps of 251 to 288 ms, other clients of that coordinator never missed two windows of 50 ms running.
The longest gaps after the primary's death came over a second later. Before, they were a shard's handover to its restarted node. The 376 ms came as a shard split.

In one more such run of the build before, a coordinator's crash or freeze left the others with gaps of 91 to 209 ms. A freeze of the primary took 640 to 789 ms, and one of a data node 557 to 628. One of those nine was over the 780 that the check allows.

## A freeze soon after another

In that run a second data node froze 9 s after the first, and **commits stopped for 1,032 to 1,199 ms**, where a second is promised once machines have stalled.
Followers that have seen a stall do not act on a probe, and so waited for their election timeouts. Those grow with rank, and the frozen leader has the first rank. So the best follower stood after 900 to 1,100 ms. No story had timed this.

Followers that have probed their leader now all stand at the least timeout, after 800 to 900 ms, and settle who wins as they do after a crash.

A last run had both changes, in a debug build at a load of 90. Freezes within 10 s of another took 576 to 810 ms. Through two coordinators the first freeze took 641 and 711 ms, and a data node's crash 157 to 318.
**Through the third they took 1,012, and 431 and 760, which are misses.** That coordinator needed 37 to 157 ms for a bare timestamp, before the faults too, and was the slowest in most runs. Why was not traced. No run was on a quiet machine.

# A thousand nodes, and one map

## The problem

The map was sent whole to every node at each change, and each node called the oracles every 100 ms
until the cluster was founded. By arithmetic, 1,000 nodes joining meant 30,000 calls a second to the
oracles, and each change about 100 MB. A coordinator's further threads never saw a change at all.

## What we chose

**Nodes replay the map's own log.** Applying a change is deterministic, so there is no second format
for differences, which would need keeping in step with the first. A holder keeps the last 1,024 changes;
only one further behind is sent the whole map. A coordinator's threads follow its first thread in the
same way. A change is applied in place, and the map is copied only if a task still holds the old version.

**The leader takes changes to the nodes**, 32 nodes every 100 ms, coordinators first. Heartbeats bring
the rest. We set aside a heartbeat that waits at the leader for news: a link pings while a call waits,
so 1,000 waiting calls would have cost 5,000 pings a second.

**The leader says how long to pause**: 2 ms for each node that it has heard, so it hears at most 500
heartbeats a second. Up to 250 nodes nothing changes. At 1,000, status may be 4 s old.

**Joins take turns**, about 200 a second at 1,000 nodes, since each is answered with the whole map.
This rests on argument: neither loopback nor the simulator is short of bandwidth.

**The map is led by a standby, and has no thread of its own.** At 300 nodes the map's leader used 3% of a
core, in bursts of up to 1.8 ms (`perf`), and 0.6 ms for each `status`. Over half of that is the kernel's
work on packets, which a second thread would leave on the primary's machine, and a thread needs its own
log, store and port. Instead the two groups rank the oracles in opposite orders. They then have different
leaders even with one oracle down, and a timestamp needs only one standby to confirm it. Planning, which
can take longer, is offloaded.

**An idle link has no timer**, and the others tick together. An oracle has a link to every node.

## What failed

The store first took a whole map whenever enough changes had gathered since the last *save*. Replicas
save at different moments, so their stores differed, and the simulator's comparison of replicas said so.
What is stored now depends on the log alone.

## Figures

Real processes on one busy 32-core machine, ten or four to each loopback address (`bench/crowd`).
Packets include bare acknowledgements. "Before" is with a ping after each Raft heartbeat, and a timer
for every link.

| idle, each second | 64 nodes, before | 64 nodes | 300 nodes, before | 300 nodes |
|---|---|---|---|---|
| a data node: packets sent | 163 | 106 | 167 | 106 |
| a data node: CPU | 10.0 ms | 6.8 ms | 8.1 ms | 5.9 ms |
| the map's leader: packets sent, received | 237, 356 | 197, 332 | 594, 1,088 | 614, 1,131 |
| the map's leader: CPU | 19 ms | 15 ms | 40 ms | 37 ms |
| `init` takes | 1.6 s | 1.9 s | 3.2 s | 3.8 s |

The later figures include the balancer's rounds and the reclaiming of history, which the earlier lack.
An idle data node has 12 threads, 38 descriptors, 5 MB of its own memory and 6 MB of disk.

With 250 nodes under transfers, ten on one address were killed. All 85 audits were exact, no transfer
failed, the longest gap in commits was 394 ms, and one wave of 30 moves restored three copies. Rates from
this machine mean nothing: at 300 nodes its threads spent up to 40 times longer waiting for a core than on one.

`journal/past-benchmarks.md` has 1,000 real ones on 100 machines. In the simulator, 1,000 data nodes form in 7.1 s, and a join costs each of them about 140 bytes:
`cargo test -p node --test stories thousand -- --ignored --nocapture`.

## Limits

- A coordinator sends at most 10,000 frames a second from each thread. With all of 1,000 links busy, a
  request waits up to 100 ms for its frame, and an audit takes that long to reach every shard.
- Every data node asks every oracle about history each 10 s. That load, unlike heartbeats, grows with the cluster.
- A removed node stays in the map for ever, as a record of about 100 bytes.
- An oracle keeps up to two connections to each node, so it needs that many descriptors.

# Machines that are up, and sick

## The problem

Raft replaces a leader that is dead. Three faults left every node alive, and so were never mended:

- A data node that reached all but the oracles won an election. A new leader needs a timestamp before it lets
  anything commit, so transfers fell to 0 for as long as the cut lasted, and `status` said healthy.
- A coordinator that was cut from one leader asked the followers, which named that leader again, for ever.
- 150 ms added to one of 32 data machines took the whole cluster's median from 35 ms to 350, and it stayed there.

The simulator had cut links for a long time, but it demanded progress only after healing them.

## What others do

| | detects | acts | taken from it |
|---|---|---|---|
| TiKV | each store scores itself from 1 to 100, by sampling its own requests | the placement driver evicts leaders from a store that scores 80, but only if it is the only one, and gives them back after a set recovery time | judge oneself; accumulate evidence; do not evict many; wait before returning |
| CockroachDB | a gateway fails to reach a leaseholder | a follower passes the request on | go round a cut, and leave the lead where it is |
| FoundationDB | workers report slow or lost peers to the cluster controller | the controller picks whom to exclude | the warning that a slow observer complains of everyone |

## Cut links: a detour in `rpc`

A link whose peer has answered nothing for three ticks (200 to 300 ms) asks up to four data nodes to probe the peer, and
the other oracles too if the peer is one. The first that brings an answer becomes its relay. The calls in flight are then timed out, and
their callers repeat them, as they always could. A dead peer answers no relay, so failover is as it was.

The options were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| move the lead to where the coordinator can reach it | two coordinators with different cuts would pull it back and forth |
| let a follower pass on a shard's requests | the oracle, the map and shard-to-shard calls would each need their own version |
| keep each request, and send it again when it is late | every transfer would pay for a copy |
| tunnel a whole connection | a relay could not put many callers' parcels in one frame, which a relay for a rack must do |
| **relay each parcel, unread** | chosen: a working link pays two flags for each call |

Raft's own messages take no detour. A majority is enough for them, and a member that cannot reach its group should not lead it.

With detours, a node that is cut off from the oracles can serve after all. It still gives up its leads, since it then depends on a
second machine. It does so only if a relay does reach an oracle. Otherwise every lead would move when the oracles were down for all.

A wire that is down is tried twice a second, until 30 s after its last use, and its node reports it. `status` names those whose
other end is running. So a cut link that nobody uses is not named.

## Slow machines: each judges itself

The map's leader could have gathered opinions. But it hears from each node only every 2 s in a cluster of a thousand, and it would have
to tell a slow node from a slow observer. A leader cannot judge by its own followers either, since they all look slow when it is.

So each node times a round trip to whichever neighbour answers *first*, and a sync of its log. The reply carries the neighbour's own
figure. A healthy node has some near neighbour, and a slow one has none. The round trip is timed from when it was due, so a starved
processor shows in it. The rules are in `replica/src/health/verdict.rs`:

| against | rule |
|---|---|
| overload | slow means over three times the neighbours' median, plus 20 ms |
| stalls | the median of five samples must be over that for 1.5 s more than it is under |
| a stampede | beside a sick neighbour, the limit is six times, plus 80 ms |
| flapping | a lower limit for recovering, and a probation of 20 s that doubles with each relapse, to 640 s |

The thresholds were chosen by hand, and only the probation was changed by measurement. An idle node sends one probe in about 2 s,
whatever the size of the cluster, and touches no disk.

## On separate machines

32 data machines of 2 cores with one shard each, 4 coordinators of 8, 3 oracles and 4 load machines; 10 million accounts; pipelined
transfers in a closed loop. It was the debug build, without TLS. The machines are virtual and their traffic is tunnelled, so p99 varied
from about 75 to 240 ms between seconds with no fault at all. Each figure is that of the median second.

With 6,144 clients:

| | leads left after | transfers/s | p50 ms | p99 ms |
|---|---|---|---|---|
| no fault | | 140,000 | 40 | 108 |
| 150 ms on a data machine, seconds 5 to 39 | 2.5 s | 156,000 | 35 | 110 |
| the same on another, seconds 5 to 19 | 2.6 s | 152,000 | 37 | 100 |
| 150 ms on the primary, seconds 5 to 14 | 2.8 s | 136,000 | 39 | 151 |
| 60 busy loops on a data machine, seconds 5 to 59 | 18.5 s | 141,000 | 38 | 125 |

Until the leads left, p99 was 630 to 940 ms. None of the first three took a lead back while it was slow. The busy loops hardly slowed the
node for their first 15 s, and it was quick again once it led nothing. So it took its lead back after 25 s, and lost it again 8 s later.

An earlier run had 8,192 clients, and a probation of 10 s:

| | |
|---|---|
| 150 ms on a data machine | its lead left after 2.6 s; p99 was 967 ms in the third second and 98 in the fifth |
| a disk held to 100 operations a second, so 84 ms to a sync | its lead left after 1.9 s |
| 60 busy loops | its lead left after 7.5 s |
| a data machine cut from the oracles | its leads left after 1.1 s, and `status` named the three links |
| a coordinator cut from a leader | a detour within 0.5 s, 143,000 transfers in that second, and `status` named the link |
| 40 ms on every data machine | p50 was 360 ms, and no lead moved |

In that run three machines found themselves slow with no fault aimed at them. One did so four times, with round trips of 28 to 202 ms, so
the probation was doubled and its cap raised from 80 s. Another had just taken two leads from a neighbour that was cut off, so a
neighbour that is cut off now counts as sick too. In the later run, one machine did so once. In both, no transfer was retried and every audit was exact.

## On one machine

`ledgerline drill --schedule grey --accounts 20000 --require-targets` met every target, at half of the peak. With a link cut, no read or
writer waited over 400 ms. Leads left a node that was cut from the oracles in 1.1 s, and slow ones in 3.4 to 3.5 s.

The machine was shared, with a load average near 75 on 32 cores. Two earlier runs there, at a fixed 1,500 transfers a second, each missed two
targets. The first missed the starved node, as told below, and p99 after a slow primary: 43 ms, from 16. The second missed p99 twice, at
2 to 3 s, though the leads had left in 3.2 s. Its p99 was already 93 to 176 ms before those faults, so the likely cause is an open loop with no
room to work off its backlog. That was not confirmed.

## Wrong guesses

- **Neighbours first reported their medians.** When all disks slowed together, the first node to notice found the others still quick,
  and gave up its lead. A node now reports the worst of its median, its latest sample and the sample that it is still waiting for.
- **Samples came every 50 to 100 ms.** A process that ran for 10 ms in every 100 took them in step with its throttle, saw a median of
  29 ms, and kept its leads for 5.7 s. The pause is now anything from 0 to 200 ms.
- **Only data nodes relayed.** With three of them, one dead and two cut from the primary, nothing could commit, though both standbys
  could have passed the request on.
- **Stories that cut a link to make a node unreachable** stopped doing so. They now call `forbid_detours` as well.

## Not done

- The successor is the next healthy member of the roster, however many leads it already has.
- A slow coordinator is not avoided, since clients choose it. Nor is one slow *link* between healthy nodes, or packet loss that
  leaves the median alone.
- A node that starts while it is cut from the map's leader waits to join, since it knows no relays yet.

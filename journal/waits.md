# Waiting to batch pays only under load

## The problem

Two rules made a transfer wait so that others could share its packets: a coordinator's budget of 10,000 frames a second
([packets](packets.md)), and one Raft entry in flight for each group ([store writes](store-writes.md)). Both were fitted to a thousand
connections. With a usual pool there is little to gather, and the budget's timer has a grain of a millisecond.

## The race

One build (`97470f4` with switches that could be changed while it ran; thin LTO), on an idle 32-core machine, with TLS. There were
500,000 accounts and no audit. Each figure is one run of pgbench, in transfers a second, and two figures are from two clusters. Runs were 2 s
long, and 4 s with 1,020 clients, so differences under 5% mean nothing. Those had 8 data nodes and 6 coordinators, and the others 3 and 2.

| | `guarded`, 8 | `guarded`, 64 | `interactive`, 64 | point read, 32 | `pipelined`, 1,020 | `interactive`, 1,020 |
|---|---|---|---|---|---|---|
| as it was | 2,283; 2,371 | 13,513; 13,827 | 6,457; 6,841 | 29,883 | 55,008; 61,316 | 20,915; 23,482 |
| pace only with 192 calls open | 2,230; 2,361 | 14,199; 14,672 | 6,663; 6,668 | 34,846 | 54,681; 58,768 | 19,471; 22,397 |
| **and 4 entries in flight, below 8 KiB** | 2,935; 3,135 | 16,727; 16,383 | 7,572; 6,962 | 34,949 | 52,429; 57,527 | 19,180; 23,782 |
| the same with 2 entries | 2,817; 2,960 | 15,559; 16,207 | 6,603; 6,500 | 33,633 | | |
| with 4 entries at any load | 3,035; 3,039 | 16,897; 16,634 | 6,953; 7,669 | 33,515 | 56,659; 57,368 | 21,057; 23,502 |
| with no pacing at all | 2,991; 3,132 | 16,363; 16,688 | 6,662; 7,293 | 34,465 | 53,784; 60,896 | 20,753; 23,789 |
| with no commit queue between a coordinator's threads | 3,299; 3,297 | 13,896; 14,894 | 7,018; 7,481 | 34,462 | | |
| with nodes that poll for 200 µs before they sleep | 3,437; 4,024 | 17,898; 17,563 | 7,299; 7,778 | 40,914 | 58,446; 63,331 | 22,335; 22,855 |
| and their log threads too | 3,865; 3,926 | 17,561; 17,538 | 7,596; 7,153 | 36,313 | | |

## Chosen

- **A coordinator paces only while 192 calls or more are unanswered.** A slow network makes calls pile up, so this is feedback.
- **A group has up to four entries in flight while they hold less than 8 KiB**, and otherwise one.

On one machine neither limit does better than having none. They stay for networks whose packets are dear, where a busy node should behave
as it did when the old rules were measured. The two thresholds are estimates from that load, and have not been tried on such a network.

**A busy node polls for 200 µs before it sleeps.** That gave 17 to 28% with 8 clients and 7% with 64, for 15 to 35% more CPU. At saturation it had
shown nothing ([turns](turns.md)). Polling takes a core that another thread may want, so a node does it only on a machine with eight cores or more, a quarter of them
idle, and only if its last pause was short. The race was run without those conditions. Polling in the log threads added nothing, and was dropped.

**`local start` gives coordinators the cores that few data nodes leave.** With 64 clients the busiest threads were at 95 to 99% of a core, and each coordinator had
only one for its clients. With 3 data nodes and 2 coordinators on 32 cores each now has four. The gain has not been measured.

The log needed no change: its writer starts a sync as soon as it has anything, and whatever arrives meanwhile shares the next.

The kernel's table of descriptors is now grown before any thread starts. Each doubling had blocked `accept` for 17 to 31 ms.

## Where a coordinator's time goes

Shares of its samples under `perf`, with 32 clients, in a lightly optimised build on a busy machine.

| % | `guarded` | `interactive` | point read |
|---|---|---|---|
| sending, in the kernel | 18 | 23 | 37 |
| waiting for sockets, and reading them | 12 | 13 | 8 |
| copying memory | 4.3 | 3.6 | 3.7 |
| TLS | 2.6 | 3.7 | 3.6 |
| switching to a statement's stack | 1.1 | 1.0 | 1.0 |
| counting memory | 0.5 | 1.1 | 0.7 |
| privileges | 0.3 | 0.4 | 0.4 |

The rest is flat: in the optimised build no function of ours takes more than 1.4%. The largest single cost is the kernel's
waking of a receiver that had gone to sleep: 10% of a coordinator under `guarded`, and 22% under `interactive`.

## Two old faults that the new timing showed

- A new leader reported no load for its first second. After a round of handovers the balancer split the one shard that had kept its leader.
  A leader now reports nothing until it has measured, and the map waits.
- The oracle's primary logs so little that it sampled its health as seldom as an idle node, and took 5.1 s to leave a slow network.

## On the fleet the threshold was wrong

The estimate above failed at its first trial. An interactive client has one call open at most, and a coordinator's clients are spread over its threads. So
with 64 data nodes it stayed below 192, nothing was paced, and each data node sent 41,000 segments a second for 600 transfers. These are single runs of 7 s on one set of machines, with
`a9c2a2a` and switches. The p99s are the range over seven coordinators, and leave out one whose machine was much slower.

| pacing | entries in flight | `returning` at 150,000/s, 8 coordinators: p99 ms | `interactive`, 6,144 clients, 16 coordinators: transfers/s |
|---|---|---|---|
| 10,000 frames/s, from 192 calls | 4 | 42 to 66 | 52,000 |
| 10,000, always | 4 | 38 to 58 | |
| 10,000, always | 1 | 38 to 64 | 64,000 |
| 5,000, always | 1 | **37 to 49** | |
| 3,300, always | 1 | | 66,000 |
| 3,300, always | 4 | | 67,000 |
| 1,700, always | 1 | | 49,000 |

Entries in flight make no difference there, so they stay. Thin frames come from fan-out, and not from load. So a coordinator with 24 peers or more now always paces, at 5,000 frames a second
for each thread. That is again a constant that was fitted to one network. We did not build pacing by each link's round trip.

# Quick failover

## The problem

Commits stopped for a second after a leader's crash or freeze, since followers waited out 900 ms of silence. The aims were 300 ms and 700 ms, with no needless elections and no more heartbeats.

## The race

Six idle clusters of real processes, with 14 groups each, ran side by side on 32 cores at a load average of 45 to 90. None held an election in the first minute.
Each then had the same 150 stalls in about a minute, by `SIGSTOP` to one node at a time: all over 50 ms, 22 over 300 ms and 2 over 500. The count includes leads that were handed back. Each rule ran once.

| a follower gives its leader up after | needless elections |
|---|---|
| 900 ms of silence, as before | 0 |
| 300 ms | 178 |
| 500 ms | 26 |
| a refused connection, or 900 ms | 0 |
| those, or 500 ms with a probe unanswered | 34 |
| **those, but the last only if nothing has stalled for 10 s** | **0** |

So the probe gains nothing against a stall of a whole process. It is there for a busy core, whose node still answers, and that was not raced.
What spares a troubled machine is that short stalls come before long ones. A first stall of over 400 ms, after ten calm seconds, can still cause an election. No rule can tell that from a freeze in time.

## What each change gains

The longest wait of any transfer, read or audit, in ms, with 4 data nodes and 2 coordinators on the same loaded machine. No client saw an error.

| | data node killed | frozen | primary killed | frozen |
|---|---|---|---|---|
| release 0.3.0 | 1,176 | 1,017 | 1,054 | 1,189 |
| refusals, and clients that pass over links which are down | 471 | 1,041 | 89 | 1,018 |
| also the rule for a freeze, and a lease of 200 ms in place of 500; two runs | 198, 161 | 591, 619 | 96, 93 | 603, 594 |

The lease accounts for the first column's gain, and the rule for the two freezes'. A machine that loses its power refuses nothing, and so counts as frozen.

## Costs

A shard that is read logs ten leases a second, where it logged four. One that is read every 200 to 500 ms now waits for a round of its log each time. Neither was timed.
A lease that runs out only delays a read. An idle node sends nothing more, and its CPU was the same within the noise: 5.4 s a minute for six nodes, against 5.7.

Ticks of 25 ms were not built. They would have cost four times the heartbeats, and the timer of 300 ms shows what short timeouts do.

## A wrong guess

Followers first stood as soon as each gave the leader up, and the last to notice won, whatever its rank. Now a better candidate that had stood too early stands once more.

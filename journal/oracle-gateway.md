# One thread sends a coordinator's batches to the oracle

## The problem

With [carried commits](carried-commit.md), a transfer that is sent a statement at a time still only matched PostgreSQL with two standbys.

A build with counters in shared memory timed every call at both ends, every frame from its send to its read, and every sync. Its switches could be changed while it ran, so each race below is one cluster under one
run of pgbench, with the settings taking turns in windows of a quarter of a second. A figure is the median of four windows, and like settings differed by about 5%. The build had no LTO, and the machine had 32 virtual cores,
three data nodes, 12 client threads, TLS and a million accounts. Those races made no audit.

| one `interactive` transfer of 64, µs | before | with the gateway |
|---|---|---|
| its timestamp | 248 | 159 |
| three trips to shards | 996 | 1,260 |
| its decision, of which one sync takes 315 | 1,399 | 904 |
| five round trips of the client's, and SQL | 855 | 820 |
| in all | 3,498 | 3,143 |

The decision was the largest wait, at over four syncs. About 450 µs of it passed before its batch left. A thread's second batch followed its first by a millisecond, and a timer rounds that up.

## The options

| option | result |
|---|---|
| each thread sends its decisions at once, and the oracle allows 16 entries in flight | The decision fell by 400 µs, and the timestamp rose by 160, since the primary now read 24,000 frames a second and sent 30,000. 14,700 transfers a second against 14,000, on a busier machine |
| each thread also sends its timestamps at once | No gain: 14,500 |
| serve timestamps on another thread of the primary | Not built. It would spare the client threads nothing, and each spends 20 µs in `send` alone for a batch |
| **one thread of the coordinator gathers all threads' batches** | Chosen. It can send decisions every 200 µs and still make fewer packets than before |

[Sharing all of a coordinator's links](movable-cores.md#sharing-a-coordinators-links) had gained nothing. That joined frames and left the requests apart, and put the shards' traffic on the shared thread too.

## What it gains

| thousands a second | before | the gateway | only for decisions | only for timestamps |
|---|---|---|---|---|
| `interactive`, 64 | 19.0 | 20.4 | 21.3 | 19.5 |
| `interactive`, 256 | 28.7 | 29.7 | | |
| `orm`, 64 | 12.4 | 14.8 | | |
| point read, 256 | 225 | 245 | | |

Sharing timestamps gains `interactive` nothing beyond the noise, since the data nodes then become its limit. It is what the point read gains by.

At first any two threads that were calling used it. A later race showed what that cost a few clients, so it now takes five:

| thousands a second | without | with it | the same when no thread polls |
|---|---|---|---|
| point read, 4 | 27.5 | 25.0 | 8.1; 7.7 |
| point read, 16 | 72.9 | 89.2 | 26.1; 26.3 |
| `interactive`, 4, beside another program's writes to the disk | 1.9 | 2.0 | 1.5; 1.3 |
| `interactive`, 16, likewise | 7.2 | 8.8 | 5.0; from 1.2 to 5.3 |
| `interactive`, 64 | 18.2 | 22.9 | |

- **A forwarded batch asks for few spare names.** Each batch used to bring 4,096, and timestamps are nanoseconds. The oracle's speed had bounded their number, and with gateways it no longer would:
  a few busy coordinators could have driven timestamps ahead of the clock.
- **The spacing needs no timer.** Each call that joins a batch looks at the clock, and the timer remains for when none does.

## Polling by the sum of idle time

The same counters showed client threads asleep before most of their turns, on a machine that was half idle. The kernel often wakes a client's own thread on the core of the thread that has just answered it.
That thread has then waited to run, and [could poll only if it found an idle core](wake-ups.md#chosen). It had to claim one afresh every 50 ms, and only a core that was three quarters idle counted.
Threads that sleep are woken now here and now there, so few cores were.

Idle time is now added up over all cores, and a thread that polls already goes on while that comes to one core.

| thousands a second | the old rule | the new |
|---|---|---|
| sysbench `oltp_read_write`, 64, with the gateway | 2.28 | 2.96 |
| `interactive`, 64, without it | 18.3 | 19.0 |
| `interactive`, 256, without it | 27.1 | 28.7 |
| `idempotent`, 1,024 | 100.5 | 103.2. With no polling at all, 100.6 |

The two `interactive` rows also had a change to the loop itself, which gained nothing alone.

## What gained nothing beside it

| tried | `interactive`, 64 |
|---|---|
| the gateway as it is | 20.4 to 21.2 |
| one batch of timestamps in flight, and not two | 19.4 |
| 16 entries in flight at the oracle, and not 4 | 21.4, with a decision of 889 µs against 904 |
| the oracle makes an entry only when its last sync has ended | 20.8, and the decision rose to 1,074 µs. I had expected the three logs to fall into step |
| the same, and the log's writer polls | 20.8 |
| shards log carried rows every 20 ms, all at the same moment | 20.9. The oracle's sync took 305 µs against 313, so the shards' syncs hardly delay it |

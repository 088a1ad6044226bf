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

`testing/model/src/gateway.rs` came later. It has three threads, four calls, batches that overtake each other and a lost reply. It found no fault, and each of six rules is needed.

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
| `idempotent`, 2,048, beside 34 other running threads of lower priority | 69.8 | 79.8. With none, 67.2 |

The two `interactive` rows also had a change to the loop itself, which gained nothing alone. The price is that more threads poll under a heavy load, for as long as a core is idle.
So a transfer's CPU, as `top` or `bench/compare` counts it, rises with no more work done. 2,048 clients were not raced on a quiet machine.

## What gained nothing beside it

| tried | `interactive`, 64 |
|---|---|
| the gateway as it is | 20.4 to 21.2 |
| one batch of timestamps in flight, and not two | 19.4 |
| 16 entries in flight at the oracle, and not 4 | 21.4, with a decision of 889 µs against 904 |
| the oracle makes an entry only when its last sync has ended | 20.8, and the decision rose to 1,074 µs. I had expected the three logs to fall into step |
| the same, and the log's writer polls | 20.8 |
| shards log carried rows every 20 ms, all at the same moment | 20.9. The oracle's sync took 305 µs against 313, so the shards' syncs hardly delay it |
| decisions 100 µs apart with 16 in flight; 400 µs apart | 23.2; 23.3, in a later race in which 200 µs made 22.9 |
| a thread that polls neither yields nor looks at its sockets again while it has work to send | 20.4, against 21.2 without. Its sends waited 10 µs and not 55, but the frames were thinner, and the data nodes were the limit |

Holding a `Finish` back for the next frame to its node made 21.1 with 64 clients, and 31.6 against 29.7 with 256. It was not kept. That is about the noise, and with no timer finer than a millisecond
it could keep a hot row locked for two more.

Another race, without the counters, tried where the threads should run. It counted commits in `pg_stat_database`. Its rates were half as high again as any other race's, and I did not find out why, so only its ratios are given.

| times the default | `interactive`, 64 | 256 | sysbench |
|---|---|---|---|
| one of a data node's three cores leaves its first thread; two do; all do | 0.94; 0.95; not run | 0.90; 0.97; 0.90 | not run; 0.90; not run |
| all leave, and do not poll | 0.95 | 0.91 | 0.82 |
| two leave, and only client threads yield as they poll | 0.97 | 0.90 | 0.88 |
| two leave, and client threads never poll | | 0.81 | 0.51 |
| every thread polls for 100 µs, and not for 1 ms | 0.65 | 0.80 | 0.50 |
| 6 client threads with 64 clients, and 16 with 256, in a run of pgbench of their own | 0.59 | 0.93 | |

So the rule by which cores move stays. With all of them on their own threads, a write's trip falls from 420 µs to 270. But 28 threads then poll on 32 cores, and the client threads lose as much by sharing theirs.

The switches and counters were never fit to merge, and are in no commit.

## Beside PostgreSQL

This is `a643e5a4` with thin LTO and carried commits, so it includes other work of the same day. It ran in turn with PostgreSQL 15 and two standbys on 32 cores of their own, with a million accounts, for 4 or 5 s a run.
Every audit was exact. **The host was busy in three of the six runs:** their virtual cores waited for 24 and 53 s in Ledgerline's first and third, and for 95 s in PostgreSQL's second.

| thousands a second | Ledgerline's three runs | PostgreSQL's | times, by medians | by the fastest of each | the target |
|---|---|---|---|---|---|
| `interactive`, 64 | 18.0; 19.7; 18.2 | 18.9; 12.0; 18.0 | 1.01 | 1.05 | 1.1 |
| `interactive`, 256 | 32.0; 34.1; 32.4 | 20.8; 16.1; 20.1 | 1.61 | 1.64 | 2 |
| `orm`, 64 | 12.1; 12.4; 11.0 | 13.8; 11.1; 13.5 | 0.90 | 0.90 | 1 |
| `orm`, 256 | 20.1; 20.0; 16.3 | 15.3; 13.3; 15.5 | 1.31 | 1.30 | 1.8 |
| point read, 256 | 147; 220; 145 | 160; 120; 154 | 0.96 | 1.37 | 1.5 |

```sh
LEDGERLINE_CARRY_RATE=256MiB bench/compare target/release/ledgerline postgres-2 --accounts 1000000 --scripts interactive,orm --clients 64,256 --seconds 4
LEDGERLINE_CARRY_RATE=256MiB bench/statements target/release/ledgerline postgres-2 --seconds 5
```

That machine had no sysbench, so the last two loads did not run there. They ran in turn on a shared one, **beside 28 other running threads**, for 3 and 4 s, on a build without LTO. TPC-C had four warehouses.

| a second, 64 clients | Ledgerline | PostgreSQL | times that | the target |
|---|---|---|---|---|
| sysbench `oltp_read_write` | 680; 824; 776 | 5,315; 5,629; 5,680 | 0.14 | 0.6 |
| TPC-C, all five kinds | 494; 648; 720 | 1,226; 1,647; 1,526 | 0.42 | 1 |

On the same machine when it was quiet, and with tables half the size, sysbench had made 2,960, which is 0.37 of [PostgreSQL's earlier 8,000](wake-ups.md#the-race). So a crowded machine costs Ledgerline far more than PostgreSQL.
Each of a transaction's hops must then wait for a core. The changes here are not the cause: on a machine with no idle core, sysbench made 250 a second without them, 299 with them, and 295 with no polling.

## What stands in the way

| one transfer of 64, µs | today | the least | what is left |
|---|---|---|---|
| a timestamp | 159 | 70 | The gateway's own round trip is 67. The rest is the client thread's turn |
| each of three writes | 420 | 70 | A frame waits 161 µs to be read. A data node's first thread is three quarters busy, and its cores take 75 µs for a transfer, of which the three writes are 27. The rest finishes, logs and applies it, in long turns |
| the decision | 904 | 540 | A sync and a half, and three hops, would be the least. A log's write takes 518 µs for a sync of 313, and the batch waits 181 to leave |
| the client's five round trips | 820 | 500 | |
| in all | 3,143 | 1,320 | PostgreSQL's median is 3,350 |

With 64 clients, the largest gain left is to let a write go ahead of a core's logging and applying. With 256 the client threads are the limit: a frame waits 270 µs for one to read it.
Their profile is flat, with a fifth in `send`.

Sysbench makes 60 requests of shards and takes 14 timestamps for each transaction, and 36 of the requests are scans. One request for all of a node's shards was not built. By the profile, fetching pages is about an eighth of a client thread,
so it could not close the gap alone. Nothing here was timed with a delay between the nodes, or on a small machine.

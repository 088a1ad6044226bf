# Wake-ups: poll by the thread's own wait, and pin nothing

## The problem

A transfer that is sent a statement at a time makes 25 hops, and most of them wake a thread. On ten crowded cores, polling and pinning together had given 1.4 to 1.7 times the rate.
But a thread polled only if the process had eight cores or more, and the *whole machine* had few runnable threads. So a container or a small machine seldom did.

What a hop costs, in a program of two threads that pass 100 bytes over loopback and work for 20 µs on each, on a mostly idle virtual machine:

| the receiver | µs for a hop, beyond the work | of which the sender's `write` |
|---|---|---|
| sleeps | 52 | 26 |
| sleeps, and both are pinned | 47 | 21 |
| polls | 10 to 12 | 8 to 10 |
| polls, and both are pinned | 7 | 6 |

So polling is worth 40 µs a hop, and the sender gets 15 of them.

## The race

Its knobs are in `9f460643`, which is an ancestor whose changes were left out.

One build with thin LTO and switches that could be changed while it ran, on 32 cores of their own. It had three data nodes, one coordinator with 12 client threads, TLS, a million accounts and 12 threads of pgbench.
Commits still took two phases. Each figure is one run of 2 s with no audit, in thousands a second, and two figures are from two clusters. **Like settings differed by up to a tenth**, so smaller differences mean nothing.

| | `interactive`, 64 | point read, 16 |
|---|---|---|
| never poll | 8.0; 7.4 | 30; 31 |
| never poll, and pin each busy thread to a core of its own | 8.1; 7.7 | 33; 31 |
| the old rule: 200 µs, if the machine has few runnable threads | 9.2; 8.3 | 47; 44 |
| always poll, for 200 µs | 9.0; 8.6 | 46; 45 |
| always, for 1 ms | 8.9; 8.7 | 52; 48 |
| the same, without yielding the core between looks | 9.9; 9.2 | 53; 48 |
| the same as always for 1 ms, and pinned | 9.9; 9.1 | 50; 45 |
| pinned, and without yielding | 11.1; 9.7 | 55; 48 |
| **by the thread's own wait, for 1 ms** | 10.5; 9.2 | 51; 45 |
| and a thread that waits moves to an idle core | 9.6; 9.1 | 49; 49 |
| and is pinned there | 10.0; 9.5 | 51; 48 |
| the last, for 300 µs | 9.8; 8.6 | 52; 45 |
| always for 1 ms, with 4 client threads | 8.8; 8.3 | 35; 34 |

The chosen rule was then run beside the old one on other loads, with PostgreSQL 15 and two standbys in between (the median of three).

| | the old rule | the new | PostgreSQL | times that |
|---|---|---|---|---|
| `interactive`, 64 | 8.6; 9.1 | 9.9; 9.0 | 17.7 | 0.54 |
| `interactive`, 256 | 19.2; 15.6 | 20.0; 16.9 | 18.1 | 1.0 |
| `orm`, 64 | 6.7; 6.5 | 7.2; 6.8 | 13.6 | 0.51 |
| point read, 16 | 47; 44 | 51; 45 | 78 | 0.62 |
| point read, 256 | 139; 147 | 145; 153 | 142 | 1.05 |
| `merchant-interactive`, 64 | 0.43; 0.40 | 0.45; 0.46 | not run | |
| sysbench `oltp_read_write`, 64 | 1.30; 1.35 | 2.21; 2.12 | 8.0 | 0.27 |

Sysbench's gain is doubtful. Its run with the old rule was the first after its tables were loaded, and the data nodes' cores stayed on the first thread in it, where in the others they had moved to their own.
Whole transfers at 1,024 connections were meant to be raced too, but 2 s was too short for those to log in.

## Chosen

**A thread polls for up to 1 ms, if it hardly waits to run or some core is idle, and if its container's quota allows.** On a large idle machine that gains about 6%, since the old rule polled there already.
Where the old rule refused, the gain is that of the first table's rows: 15 to 25% for `interactive`, and over a half for point reads. That was not timed on a small machine.

- **The thread's own wait** comes from `schedstat`, which no container hides, and needs no guess at whose the other threads are. The race compared it with the window's length.
  On a crowded machine a thread that is seldom busy then passed, polled, and failed again. So it is now compared with the time that the thread ran, which is the same for one that polls.
- **An idle core also counts.** This kernel packs threads that sleep on a few cores. With one hot row, threads that did not poll waited for a fifth to a half as long as they ran, on a mostly idle machine. Once they polled, that was 2%.
- **It keeps yielding.** Not to yield looked 5 to 10% quicker in the first table, but no quicker in the later runs. On a crowded machine it lost between a quarter and three quarters.
- **Credits replace "the last pause was short"**, so one wait for the disk does not put a thread to sleep for the next hop.

### In a throttled container

Each node was put in a control group of its own, with 0.7 of a core, and one client made point reads. The machine was busy with other work, and these are lightly optimised builds.

| | reads a second | all nodes' CPU, ms a second | the same when idle, before and after |
|---|---|---|---|
| never poll | 2,590; 2,590 | 1,420; 1,460 | 163; 178 |
| always poll | 1,580; 1,690 | 2,040; 2,190 | 157; 152 |
| **within 70% of the quota** | 2,560; 2,380 | 1,280; 1,360 | 123; 113 |

No thread waits for a core before its group is frozen, so the quota needs its own rule. Backing off after a freeze was rejected, since each lesson would stall the node for up to 100 ms.

## What gained nothing

| tried | result |
|---|---|
| pinning, in three forms | On idle cores, threads wait to run for 1 to 5% of their time, so there is nothing to gain. On cores that compilers shared, it gave two to four times the rate in two sessions, and in a third lost as often as it won. A pinned thread also passes its one core on to every thread that it starts, and to a restart |
| the log's writer polls for 300 µs | 10.7 and 9.9, beside 9.7 and 9.3. Other switches that cannot matter did as well |
| the cores always stay on the first thread | 9.4 and 9.9. They were there already |
| no spacing between batches to the oracle | `interactive` the same; `orm` 7.9 and 7.0, beside 7.0 and 6.9. It would double the oracles' packets in a larger cluster, which was not tried |
| 3, 5 or 8 client threads, not 12 | `interactive` at 64 makes 7.8, 9.4 and 9.7. Point reads at 256 make 51, 88 and 106, against 143 |
| the program's code in huge pages, and the heap too | More CPU in most of eight runs side by side, on a busy machine |

The commit queue is not on a statement's way, so it was left alone. The switches were never fit to merge, and are in no commit.

## What stands in the way

I expected threads that wait for each other's cores. They do not. With nobody asleep and nobody waiting to run, one `interactive` transfer of 64 still takes this long:

| | µs | PostgreSQL |
|---|---|---|
| BEGIN, which is the client's own round trip | 175 | 215 |
| the first UPDATE's timestamp | 180 | |
| an UPDATE, beyond the client's round trip | 510 | 120 |
| COMMIT | 3,950 | 2,330 |

A trip to a shard could take about 50 µs: two polled hops and the work. It takes ten times that because **each data node's first thread is full**. With polling off, the three ran for 2.95 cores at 8,000 transfers a second,
which is 120 µs of each for every transfer. By a profile of the data nodes and oracles together, two fifths goes on sockets and TLS, and a fifth on Raft. A full thread survives by longer turns: it reads all twelve client threads' links, works, and only then sends.
A request waits out one turn, and its answer another. For point reads at 16 connections, the primary oracle is full in the same way.

Two things would shorten those turns. The carried commit takes most Raft rounds and every prepare off that thread. And a data node could read its links on several threads, which needs a connection to move between threads once it has named its core.
One batch of timestamps for all of a coordinator's threads would relieve the oracle, at the price of a crossing for every statement. Neither of the last two was built.

# A shard to a core

## The problem

A data node served all of its shards on one thread, and a coordinator committed all of its transfers on one. With three data nodes and one coordinator on 32 cores,
those four threads were 90% busy while 18 cores were idle. More processes filled the machine, but each has its own log, links and memory to size.

## The options

| option | for | against |
|---|---|---|
| more processes | no code | two to four times the fsyncs; the operator does the sizing |
| a pool that steals work | evens out a hot shard | every `Rc` in `shard` and `multiraft` becomes a lock |
| a connection to each core | no hand-over between threads | packets grow with cores, and routers must know the cores. Not built |
| **cores behind one thread that holds the links** | packets and fsyncs are shared; peers know nothing of cores | six more wake-ups in a commit |

The last was built *below* the RPC layer, as a switch that gives each core what looks like a connection. So timeouts, pings, detours and dispatch did not change.
It renumbers calls as a NAT does. With one core there is no switch, and the same jobs go through the same mailbox.

The link thread was the feared limit, and is not: it is 46 to 65% busy at 85,000 transfers a second, most of it in the kernel. So no other design was raced.

## What it gains

`idempotent`, 1,024 pgbench clients, a million accounts, TLS, three data nodes and one coordinator on 32 virtual cores. Each figure is one run's last seconds, in thousands a second, with no audit.

| cores to a node | before templates and the row cache | with them, one commit queue | with them, two |
|---|---|---|---|
| 1 | 55 | 72 | |
| 2 | 64 | 85 | |
| 3 | 68, with one queue and 4 pgbench threads | 87 | |
| 4, the default here | 58 | 80 | 85 to 93 |

So the cores and the second queue gain about a quarter, and not the fourfold that their count suggests. **The wrong guess was that idle cores are capacity.**
A transfer costs the shards 38 µs on one saturated thread, links included, and 77 + 22 µs on four cores and a link thread. A saturated thread takes long turns and never sleeps.
Twelve half-idle ones take 27,000 short turns a second. Even pgbench's cost rises from 38 to 49 µs as the machine fills, which suggests that its virtual cores share real ones.

At 86,000 a second, 24 of the 32 are busy:

| threads | µs for each transfer |
|---|---|
| shards' cores | 77 |
| coordinator's clients | 50 |
| pgbench | 49 |
| merging, flushing and compacting | 26 |
| data nodes' links | 22 |
| oracles | 20 |
| commit queues | 19 |
| data nodes' logs | 8 |

250,000 a second would need all of that within about 100 µs, and pgbench takes half of it.

## What it costs

- **Few clients are slower.** With 64, one core made 20,000 a second and four made 15,500, before templates. Two made 19,000, after them. The mean latency rose from about 3.2 to 4.0 ms.
- **An idle node works harder**, for its twelve groups' heartbeats: 47 ms of CPU a second against 14, on a loaded machine. On two cores it has one thread and three groups, and takes 14 as before.
  The cores tick together so that heartbeats can share frames, but the first thread often sends before the last core has spoken. Letting idle groups fall silent would mend this, and is not built.
- **Each core has its own rounds of garbage collection.** With 400 simulated nodes of two cores on average, the map's leader heard 744 frames a second, and 717 once the cores ticked together.
  One core makes about 700, which is the story's limit. So beyond 200 nodes heartbeats are now spaced to 400 a second, and not 500.
- A shard keeps its core until a restart, so leaders that move later may crowd one core.

## The coordinator's commit queues

Eight client threads, before the queue was made cheap. These runs include the time of logging in, so only their order counts.

| client threads to a queue | thousands a second |
|---|---|
| none: each commits its own | 34, 37 |
| 2 | 42 |
| **4** | 45 |

One queue for all eight costs 11 µs in place of 19, but is 95% busy at 80,000 to 87,000. Twelve client threads gained nothing over eight, and four lost a fifth.

## Memory

At first every limit grew with the default `--memory`, so a hostile client could make a node hold many GiB where release 0.2.0 promised one. Now, unless `--memory` is given, the counted limits are those of 1 GiB
for each thread, and only a data node's caches take more. A node that is told its `--threads` is taken to share its machine, and takes no more at all.
The watch on what the process really holds cannot yet tell caches from statements, so on a data node that sizes itself it acts only at the larger figure.

## What gained nothing

These ran while the host was busy, when the default made 70,000 to 73,000. So a gain of under a tenth would not have shown.

| tried | thousands a second |
|---|---|
| huge pages, by jemalloc's `thp:always` | 74 |
| `SCHED_BATCH` | 75 |
| each busy thread pinned to a processor | 76 |
| cores sleep until 500 µs after their last turn began | 70, with the cores' CPU down by a quarter |
| all loops do, for 300 µs | 57 |

Folders in memory gained 8%, so the disk is not the limit. A profile-guided build was not tried: it needs an `llvm-profdata` as new as the compiler.

## What the tests found

Drawing the number of cores shifted every story's timing, and one then showed an old race in `recover`. A split ended between the reports of its two halves, and the command said that
some rows had no copy. It now surveys again first. That fix at first turned another story's error into a timeout, which I blamed on a handover until the trace showed the deadline.

The 836 stories of `rules`, `waits` and three smaller suites were run once with three threads on every node. Twelve failed, none with a wrong answer. One showed that a follower's core learnt that the oracles were
cut off only when it came to lead, which cost 0.3 s. The first thread now has the cores try their links as soon as it suspects that. The other eleven seem, by their assertions, to need two clients on one thread, or exact timing.

pgbench takes 4.5 s to log 1,024 clients in, and counts that in `-T`. The first race lasted 8 s, and its CPU figures were wrong by a factor of two.

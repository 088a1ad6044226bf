# Why one machine's rate stops

## The problem

`idempotent` stopped near 140,000 transfers a second, with 2,048 clients or with 4,096. The servers used 17 of 32 cores, and no thread was more than 75% busy.
This continues [what-limits-one-machine](what-limits-one-machine.md).

The runs had TLS, one to four million accounts and an audit each second, with twelve pgbench processes. Most settings were switched inside one running cluster, for windows of about a second.
**The machine was never quiet**: other work took 2 to 10 cores, and like windows differed by a tenth. So a gain of under 5% could not be seen. The switches were throwaway edits, and were not committed.

## The machine was full, and not half idle

| of 32 cores, at 131,000 a second | |
|---|---|
| the servers, at 116 µs a transfer | 15.2 |
| pgbench, at 44 µs | 5.8 |
| other work | 5.1 |
| idle | 5.8 |

- **The idle share did not move.** It was 5 to 7 cores at every high load, whether other work took none or seven.
- **Threads wait for a core while others are idle.** Forty-eight busy threads share the cores, and each waited in a run queue for 15 to 30% of the time.
  In a trace of the scheduler, half of the wake-ups that came while four or more cores were idle were put on a busy one.
- **So a thread is full well below 100%.** A commit queue ran for 69% of the time and waited for 20%. The second field of `/proc/PID/task/*/schedstat` shows the wait.
- **Memory is far away.** A cache line took 50 ns to pass within a group of about five cores, and 230 ns between groups. The guest is told that they all share one cache.
  So a thread that moves loses all that it had cached, and so does a transaction that changes threads.

The rate is therefore about 26 cores, less other work, divided by what a transfer costs the servers and pgbench together. Only less CPU raises it. More clients only lengthen the queues.

## Wrong guesses

Rates are in thousands a second, for `idempotent` with 2,040 clients. Compare only within a row, since the builds differ.

| guess | tried | as it was | with the change |
|---|---|---|---|
| a turn holds its output for too long | end each phase after 100 µs | 98, 105, 103 | 101, 104, 110 |
| the pacer holds frames back | no pacer | 98, 105, 103 | 100 |
| frames are too small | 2,000 a second for each queue | 98, 105, 103 | 110; on a later build, 160 and 142 beside 160 and 145 |
| the oracle gets too many batches | 3 ms between overlapping ones | 98, 105, 103 | 99, 98 |
| everything should be batched more | the last two, one Raft entry in flight, and crossings of 128 | 98, 105, 103 | 82, 100, 101 |
| short jobs wait behind long ones | a time slice of 100 µs for the links' and the logs' threads | 99, 99 | 96, 94 |
| threads move too much | pin the client threads, the queues and the cores | 131, 138, 136 | 135, 138, 139 |
| | pin only the queues and the cores | 131, 138, 136 | 144, 137 |
| | pin pgbench too, beside the client threads | 131, 138, 136 | 137, 135 |
| polling takes cores from those who wait | never poll, with 3,000 clients | 141, 142, 134, 120 | 135, 139, 131, 125 |

Pinning saves a tenth of a thread's CPU at best, and leaves more cores idle. Polling adds about 20 µs to the servers' apparent cost and takes nothing from the rate, so compare costs with it off.

## How many commit queues

There are twelve client threads. This build had the cheaper shards and client threads of this release, and no LTO.

| queues | `idempotent`, 3,000 clients | the queues' µs each | `wallet`, 1,536 | `guarded:16`, 252 | `idempotent`, 252 |
|---|---|---|---|---|---|
| 2 | | | | | 70 |
| **3** | 166, 143 | 15 | 58, 66 | 275 | 78 |
| 4 | 160, 145 | 18 | 63, 69 | 237 | 59 |
| 6 | 139, 140 | 24 | 64, 67 | 264 | 59 |

Each further queue thins every batch, and costs 3 µs a transfer. **Three stay.** But at 166,000 they ran for 86% of the time, polling included, and waited for the rest. They may well be the next limit.

## Carried against logged, flat out

On the same build, with a budget of 256 MiB a second. Smaller budgets were not tried.

| load | carried | logged |
|---|---|---|
| `idempotent`, 3,000 clients | 160, 145 | 146, 128 |
| `idempotent`, 252 | 78 | 43 |
| `wallet`, 1,536 | 63, 69 | 52 |
| `guarded:16`, 252 | 237 | 104 |

The last probably gains most because its batches wait for each other's rows, and a carried commit holds them for one durable round in place of two.

## A cheaper commit queue

The aim was to halve its CPU. **It fell by about 8%**, measured against the unchanged client threads in one pair of runs: from 0.39 of their CPU to 0.36 for `idempotent`, and from 0.35 to 0.33 for `wallet`.
These were timed only together:

- Records are prefetched sixteen replies at a time, and four commits ahead as they end.
- A reply no longer walks the write set, which another thread wrote, to place the rows that it brings back. That had been 5% of the queue's samples.
- A job travels in a box, and a decision is not cloned to be sent. Copying had been 10%.
- Draws and their answers cross threads in batches. Each answer had cost a system call.
- A link's new frame has room for twice the last one.

What is left is flat. The kernel has a fifth, mostly for sending, and no function of ours has 3%.

## What stands in the way

- **One parcel to a shard for each turn was not built.** The bookkeeping of each call is about an eighth of the queue's samples, or 1% of the machine's. All of a parcel's answers would also wait for its slowest.
- **The oracles are no cheaper.** With polling off they take 8 µs for `idempotent` and 20 for `wallet`. Fewer, larger batches saved about 1 µs.
- **About 2% of `wallet` transfers are refused** a backdated lock with 1,536 clients, and draw again. So its p99 is twice its median. Waves took about 1% of the transfers.
- **Batches wait for each other.** With 2 million accounts, about 7% of `guarded:16`'s batches are refused, and a prepare takes 8 ms although it logs nothing.
- **pgbench takes 35 to 50 µs of each transfer**, which is a quarter of the machine's work. At 258,000 a second it would need ten cores.

## The yardstick had no warm-up

pgbench logs in 200 to 300 clients a second, and then prepares their statements one at a time. `bench/compare` counted that start, and so gave 80,000 where the steady rate was 110,000.
It now leaves out one second, and one more for each 150 clients, for every system. Twelve pgbench processes logged 2,048 clients in within 3 s, where twelve threads of one took 11.

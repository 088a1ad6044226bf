# Batches that run to completion

## The problem

A transfer cost the commit queue 28 µs and the shards' threads 71, against 6 and 9 in a skeleton with the same messages. The profile was flat.
At the coordinator each transfer had a task, a `Transaction`, three timers and a channel for each call, and it woke two threads.
At each shard its prepare and its finish were tasks, and each row's lock was looked up a dozen times in a B-tree.

## What was built, and what each gains alone

These are µs of CPU for each `guarded` transfer, with 512 clients, 500,000 accounts, and one thread to a data node. The build had no link-time optimisation.
**They shared 32 cores with compilers, at a load of 60 to 100.** Each is one run, and other runs of one build differed by a quarter. So only the total is beyond doubt.

| change | before | after |
|---|---|---|
| The commit queue keeps records in a slab, takes replies from a completion queue, and has one sweep for all its timers. A turn's transactions cross threads together | coordinator 120 | 111 |
| A prepare or a finish runs in place until it has proposed, and then waits in its log entry's list. Commands are encoded into a reused buffer | data nodes 83 | 70 |
| The lock table is hashed, and a mutation is decoded once. These two were not timed apart | data nodes 70 | 64 |
| A statement's future is pinned before its wrappers take it | 19 KB copied for each message; `memmove` was 16% of a point read | 6%, in a later build |

The last was not in the plan. An `async fn` that takes a future by value holds it twice, and there were several such layers. Clippy's `large_futures`, with a low threshold, finds them.

## Options that were not built

| option | why not |
|---|---|
| One message for all of a turn's transactions at a shard | With many shards a batch is one or two requests, and costs what a request did. One that waits would hold up the rest. Lists at the log entry gather across coordinators, and serve ordinary commits too |
| A second, synchronous copy of the write path | The `async` one is polled in place, and becomes a task only if it waits. A copy would be a second protocol |
| Sending a mutation once on a link, and then its number | A message could no longer be lost, relayed or repeated by itself. The cost was in decoding, which a cache by bytes removes |
| Sorting the hashed locks for every scan | Each index lookup would pay for all of a shard's locks. The order is kept for as long as scans use it |

## Gathering more, which mostly lost

My guess was that, with a shard to a core, small frames and log entries were the next cost, since waking threads took a fifth of the servers' time.
So each kind of pacing got a knob, turned under a steady `idempotent` load on a quiet 32-core machine, with 12 shards. The commit is "Race the ways of gathering under load, with knobs".

| thousands a second | 64 clients | 1,024 clients |
|---|---|---|
| as it stood | 17.5 | 38 |
| one log entry in flight | 15 | 34 |
| half a millisecond or more between entries | 15 | 35 |
| the commit queue admits about once a millisecond | 16 | 40 |
| a sixth of the pacer's budget | | 39 |
| one batch in flight to the oracle | 17 | 36 |

That build had no row cache, and its rate halved after eight seconds whatever the knobs said. The second column is from after that, and shows only that no knob helped.

Two changes were then raced together on a later build, with one run of each. They save in different processes.

| | before | after | verdict |
|---|---|---|---|
| A batch follows another to the oracle only after a millisecond, unless that one is back | oracles 21 µs at 1,024 clients, 144 at 64 | 17, 139 | kept |
| A finish waits up to 4 ms to share the next prepare's entry | shard cores 79 µs at 1,024 clients, 152 at 256 | 84, 172 | removed |

The rate went from 85,000 to 83,000, and which of them did that is not known. The second looked good in the simulator, where the two cut a transfer's frames from 1.35 to 0.98. Its commit is "Log a finish with the next prepare".

## Where it stands

On the quiet machine, with 12 shards, templates and the row cache. CPU includes the polling of threads that have nothing to do.

| | target | measured |
|---|---|---|
| commit queues, for each transfer | 7 µs | 19; 12 when every transfer pays one account |
| shard cores | 18 µs | 79, and 22 more for their node's links |
| a point read, all servers | 20 µs | 110, at 133,000 a second |
| transfers to one account | 100 times PostgreSQL, or about 91,000 a second | 66,000 |
| the oracle alone | 5 million decisions a second | 5.4 with four clients, 6.1 with eight |

**So most targets were missed.** The profile is flat again: on a shard's core, switching threads is 6%, copying 4%, and no function of ours passes 2%.
The largest are those that first touch a row, a lock or a prepared part, which suggests cache misses, but the machine has no counters to show it.
A transfer still visits each participant four times, and allocates it, its lock and its rows. Prefetching a frame's rows, and reading a missing row off the thread, were not tried.
An interactive transaction shares the shard's lists, but its coordinator still has a channel for each call and a timer for its decision.

`testing/sim/tests/costs.rs` bounds the counts. A whole transfer makes 150 allocations there, the simulated disks' and network's included, and takes 620 bytes of log and 1.1 frames.

# One commit machine, one choice of route, and a speculation that cannot read

## The problem

The next change to the commit lets a small transaction's rows ride in the oracle's record. A review of that design found that it had to be made in too many places.

- **Two drivers** ran the protocol: one for transactions that come a statement at a time, and one for write sets. Each built its own request to the oracle, and each had its own loop for refusals.
  Reading them showed two more ways to end a transaction, for the two kinds of proxy.
- **The model shared no code with either.** It could be right while they were wrong.
- **`Finish` named only its transaction.** That is safe only while a transaction never takes a second ticket, and the new design gives it one.
- **A speculation was a `Transaction` with timestamp zero.** Thirty places asked `is_speculative()`, and any that forgot got a name of zero or a snapshot that could be moved, and so made readable.
- **Four places chose a statement's route**, and `EXPLAIN` worked out a fifth answer. For a partitioned table it gave the wrong reason.

## The machine

| option | for | against |
|---|---|---|
| Send every commit through the slab of write sets | one scheduler as well as one machine | A commit that comes a statement at a time would gain a channel and a wake-up, and its check of the schema borrows from its session. Not built |
| Give every commit a task | the simplest driver | It undoes [batches](batches.md). Not built |
| Join a turn's drivers in one task | no special first step | Beyond 30 futures the library allocates for each, and each registers a waker. Not built |
| **A machine with no I/O, one driver, and the slab's first request made inline** | no new allocation or task | The slab still sends and gathers its own fused requests, and steps the machine with the oracle's first answer |

The last was chosen. The counts of `testing/sim/tests/costs.rs` did not move in any digit:

| for each transaction | allocations, before and after | bytes of log | frames |
|---|---|---|---|
| a whole transfer | 191.53 | 612.63 | 1.16 |
| the same, to a hot row | 162.98 | 667.14 | 1.15 |
| a statement at a time | 311.68 | 616.04 | 2.99 |

Nothing here was timed on real processes.

**The machine counts slots, and not answers.** A count was the first plan, since the slab had one. But a transaction that prepares a range which has split learns how many answers there are only once it has them all,
so the count would have checked nothing. With slots, a repeated answer cannot stand in for a missing one, and falling back from another kind of promise is only putting slots back.

That brought one bug, which a review found minutes after it was merged. A forced recovery can undo a split, so one shard may answer for two of a transaction's ranges. Its first answer completed the machine, and the second would have panicked.
An answer now counts only for the slots that it was asked about. No test stages that.

**One behaviour changed.** A wave's proxy whose own prepare fails used to ask the oracle for its abort. Nobody can rely on it by then, so it now tells its shards directly.

## The model

The old model's states are copied, and number up to 180 million. The machine holds vectors, so putting it there would have slowed every scenario. A second, small model runs the real machine instead, and takes from the old one that prepares and records last.

| scenario | states |
|---|---|
| two shards, two refusals | 1,195 |
| with a proxy | 35,451 |
| refused until the machine gives up | 6,697 |
| a second ticket | 8,171 |

It catches seven bugs that are planted in the machine itself, each within 12 steps.

## Tickets in outcomes

The rule as first stated was only that a shard ignores another ticket's outcome. Reading the prepare showed that this is not enough, and the model confirms it. A shard that had prepared under one ticket acknowledged a prepare under *any*, so the first ticket's abort, rightly applied, tore the second's commit.
Watches had the same hole. Both are now refused.

A ticket takes nine bytes. It is sent as the bits in which it differs from its transaction's name, which for a write set is one byte.

## Speculation

| option | against |
|---|---|
| A wrapper that lends out the old `Transaction` | It changes no site, and so prevents nothing |
| An enum of two references | Every call must reborrow it by hand, and the session's code changes too |
| An executor that is generic over both | It compiles the largest crate twice |
| **A trait object, `dyn Txn`** | A virtual call at each use, which was not measured |

With the trait object a `&mut Transaction` converts by itself, so only the code that both kinds run had to change. The compiler then listed every use of a snapshot there, several dozen.
Most became `live()?` or `reader()?`. A handful must be *skipped* in a speculation, such as the check of definitions after locks, and those are now the only places that ask.

## The route

`route::choose` takes what the plan allows, which the planner works out once, and the session's circumstances. Batches and waves could not both go there.
Whether a transaction may join a batch follows from its tables, and `EXPLAIN` says so. Whether it runs in order or in a wave follows from what a shard answers, so that is a second function, `fallback::choose`.

`EXPLAIN` used to say that a write which names the clock is off the fast path, while the session tried it there first and ran it again. The two now agree that it is off. A write that names the clock only in a branch which it never takes has lost the fast path by that.

The routes are not shown for a plain query, since tools parse that output and it has no commit to hasten.

## Import cycles

Thirty-five of the coordinator's files imported each other in one loop. Moving the state of the commit queue, the draw queue and waves below `Coordinator` took out all that concerns commits.
What is left is `Transaction` with its parts: each file has a type that `Transaction` holds, and the methods of `Transaction` that use that type's private fields. Cutting those would make the fields public, and was not done.

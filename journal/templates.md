# Templates

## The problem

A coordinator's client threads spent 55 to 62 µs on a transfer that arrives whole. It passed through 16 steps of the connection, five statements of the session and the async executor,
only to leave three changes in a list. About 30% of that was the kernel and TLS, which one round trip to a transfer cannot avoid.

Figures marked *local* are CPU of the client threads, for each transaction, with 256 pgbench clients and TLS, on 32 cores that carried two to three times as much work as they could run.
There every connection's state is out of cache, and repeats differ by 20%.

## Options

| option | verdict |
|---|---|
| cache a whole transaction's route, keyed by its statements, role, settings and epoch | Not built. Each order of statements, and each driver's mix of Parse and Describe, would be another entry, and the key must name all that a plan's key already does. |
| spare only the executor, inside the session's speculation | The executor was 42% and the session 25%. It also leaves a session in the middle of a transaction, which [groups](groups.md) cannot have. |
| **a template for each plan, strung together as the connection reads ahead** | Chosen. There is no second cache to invalidate. Reading ahead changes only the output buffer, so giving up is a truncation. |
| make the plain path cheap | Also done, below. It serves what templates cannot. |

A template is only an order of writes. Keys, rows, index entries and rounds come from the functions that the executor calls. Debug builds run the executor too, and compare.

## What each change gains

| local, µs | `idempotent` | `guarded` | `guarded`, 16 to a pipeline | point read |
|---|---|---|---|---|
| before | 55 | 62 | about 45 | 45 |
| templates, and the statistics that were added meanwhile | 41 | 49 to 62 | 18 to 21 | 38 to 49 |
| with smaller futures, and no step for the last Sync | | 44 | 14 | 35 |

The aim was 18 µs for a lone transfer, and it is missed. Of what `idempotent` now costs, 38% is the kernel, 7% TLS and 7% tokio. No function of ours has over 3%.
Gathering two updates takes 10 allocations, and 26 to 36 with an insert that has two indexes and a parent.

### Futures that are copied whole

`memmove` was 20% of a point read, and perf could not say whose. A preloaded `memcpy` that counts by return address could: a point read copied 616 KB, and an interactive transfer 2.8 MB.
An `await` copies the awaited future twice, uninitialized parts and all, and a step's future was as large as its largest branch, 21 KB. Even a Describe paid for it four times.
Boxing the one large future makes all that enclose it small.

## Wrong guesses

- That the plain path's cost was logic. The profile is flat because it is cache misses: a function that reads one field of the session's variables took 0.4%.
- That a transaction which ends by a template has left the plain path. Its last Sync still took a step, and that step copied 110 KB.
- That parsing could be done while reading ahead. That runs on the thread's own stack, with no check of depth, so it only recalls statements that are cached.

## Routines

On a quiet machine with 2,048 clients, `SELECT transfer(..)` cost a client thread 134 µs, and the same work as one statement 52. The profile was flat: five statements, each with its run, context, admission and boxed futures.

| option | verdict |
|---|---|
| a template for the whole body | Its path depends on its arguments, so that would be a second interpreter |
| record the path of the last call, with a guard for each branch | The same, and a cache to invalidate |
| let the statements follow their templates inside the session's speculation | It leaves the connection's steps and the session's checkpoints, and calls could form no batches |
| **poll the usual interpreter once, while reading ahead** | Chosen. Each statement follows its own template, and at anything else the call is given up |

A call that is given up must leave nothing behind. So a cursor, `EXECUTE` or a notice that would be shown gives up before it acts, and the role and settings of a `SECURITY DEFINER` function are put back.
A function that keeps giving up loses its credit, and is then seldom tried. Calls in one pipeline commit as a batch, unless one locks a row that an earlier one uses.

| | `function` | `idempotent` |
|---|---|---|
| before: client threads' µs, on a crowded machine with 512 clients | 296 | 106 |
| after, likewise | 140 | 118 |
| after: thousands a second, in three turns on 32 cores with 1,024 clients | 53, 64, 62 | 71, 54, 81 |
| the servers' µs in those turns | 322, 286, 303 | 230, 266, 211 |

The aim was four fifths of `idempotent`'s rate. The turns gave 0.74, 1.18 and 0.76, and the host was noisy in the second, so **it is narrowly missed**.
The interpreter is now about 4% of the servers' CPU. The function also sends five changes where `idempotent` sends three, since it first locks both accounts `FOR UPDATE`.
Those locks cannot be left out: they are stronger than an update's own.

## What is left

- A write that joins or filters the rows of other writes has no template. Nor has a transaction with a named portal, or with a Sync in its middle.
- When two rows of one `INSERT` are both duplicates, the error names the one whose shard answers first, on either path. The comparison of the two paths found that.

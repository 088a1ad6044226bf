# What a client thread spends on a whole transfer

## The problem

A coordinator's client threads spent 38 to 50 µs on an `idempotent` transfer, where a bare TLS request and its answer cost 10 to 16. The aim was half of that. No function had 2% of the profile.

## It is cold, more than it is long

The machine has no counters of cache misses, but a pipeline shows them. With 16 `guarded` transfers to a pipeline, gathering the first took 16% of the thread's time, and each of the others 2.8%.
The first runs the same instructions, and nearly all of its plan and code is shared by the thread. So between two requests, the kernel's TCP, TLS and the other connections push out the code as well as the connection's state.

| % of a client thread, on a crowded machine | `idempotent` | `wallet` | `guarded`, 16 to a pipeline |
|---|---|---|---|
| the kernel: sending, with the client's wake-up | 20 | 11 | 4 |
| the kernel: sleeping and waking | 8 | 7 | 5 |
| the kernel: reading | 3 | 2 | 1 |
| TLS | 6 | 3 | 2 |
| following templates, with Bind and Execute | 22 | 40 | 58 |
| after the commit: rows, statistics and the session | 8 | 5 | 10 |

There is no second read that finds nothing: the runtime takes a short read to mean that the socket is empty.

## What was tried

Three turns of 2.5 s on 32 idle cores, with thin LTO, TLS and carried commits. Each row adds to the one above.

| a client thread's µs for each transfer | `idempotent`, 2,040 clients | `guarded`, 252 with 16 to a pipeline |
|---|---|---|
| before | 50.8, 48.6, 47.1 | 24.9, 24.5, 24.9 |
| fewer copies, locks and atomic counts | 45.3, 44.2, 45.1 | 22.3, 22.8, 23.2 |
| a connection asks for all of its state as it wakes | 45.0, 43.4, 44.1 | 22.2, 22.5, 22.6 |
| a turn's connections all read, then all run, then all write | 43.1, 42.0, 42.8 | 22.4, 21.8, 22.0 |
| [a profile-guided build](whole-program.md#chosen-now-thin-and-guided-by-a-profile) | 36.5, 35.7, 34.4 | 16.8, 16.5, 16.5 |

The first row's changes were not timed one by one:

- A batch of whole transactions no longer boxes and copies the future of the plain path, and a large future is built in its box.
- The sessions of a thread that log in alike share one set of variables.
- The two halves of a socket share it with no mutex, and a connection watches for waits once, and not for each batch.
- A message is read in place, with no count of references. Integers and command tags skip the general parser and formatter.
- A mutation's count of references has a cache line to itself, since the thread that commits reads the mutation meanwhile.

I had expected most from asking for the state ahead, and it gave 2%.

**So the aim was missed**: `idempotent` takes 13% less, or 27% less with the profile, and `guarded` 11% and 33% less. Before the profile, the rate rose by no more than runs differ.

### Other ways of sending

The builds from before and after ran side by side, once, with 384 clients and no LTO. The machine was crowded, and the two drifted apart in time after the first three loads, so trust the later ones less. Binary parameters were not timed.

| a client thread's µs | before | after |
|---|---|---|
| `idempotent`: prepared; with unnamed statements; as a simple query | 67; 71; 83 | 61; 67; 79 |
| `pipelined`; `ledger`; `wallet`; `function` | 76; 119; 195; 122 | 62; 102; 149; 101 |

## Naps between turns: not kept

A client thread is woken for every request or two. So one with 32 or more commits in flight slept between its turns where no message could wake it, for 3 µs for each of those commits, as a network card moderates its interrupts.
It is in the commit "Have a client thread with many commits in flight nap between turns". These are three turns of 2 s with the profile-guided build, on a later commit than above.

| | thousands a second: without naps | with them | a client thread's µs: without | with |
|---|---|---|---|---|
| `idempotent`, 2,040 clients | 127, 123, 133 | 134, 120, 132 | 47, 47, 44 | 36, 41, 36 |
| the same, with naps twice as long | | 133, 128, 122 | | 36, 36, 37 |
| `function`, 2,040 | 100, 97, 124 | 120, 107, 114 | 55, 55, 48 | 47, 50, 46 |
| `wallet`, 1,020 | 58, 57, 60 | 61, 57, 64 | 76, 88, 81 | 80, 90, 78 |
| `wallet-fee`, 1,020 | 19, 20, 21 | 19, 20, 23 | 71, 72, 70 | 72, 76, 70 |
| `guarded`, 252 with 16 to a pipeline | 232, 196, 237 | 213, 171, 218 | 23, 26, 24 | 26, 28, 25 |

No load is clearly faster. `guarded` is slower in every turn, though its threads should have had too few commits in flight to nap. I did not find why; its cluster always ran second.
Without naps, the client threads took about 10 µs more here than in the first table. By then threads [polled](wake-ups.md) more readily, so what the naps saved was probably polling on idle cores. That was not bisected.

## What stands in the way

- **The kernel and TLS are over a third of `idempotent`**, and are paid for each request. Only a client that pipelines shares them.
- **The rest has no peak.** The largest part of a template, a mutation with its key, is 4% of the thread.
- **`function`** made 0.79, 0.79 and 0.93 of `idempotent`'s rate in the turns without naps. The interpreter is about a third of its client threads' time. Its two `FOR UPDATE` locks are two more changes at the shards, which took 5 to 19 µs more.

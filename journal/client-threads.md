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

# One machine: latency is counted in turns, and the tail was one core

One machine stopped at 1.6 times PostgreSQL with no thread more than 70% busy. Unless it says otherwise, each
figure here is one run of 8 to 14 s on 32 cores, with 4 million accounts and an audit each second.

## Measuring

The same binary gave 59,000 and then 80,000 transfers a second within three minutes on one machine, and we
first credited that to three changes that were run in between. Small gains can be seen only by running
the rivals **side by side** at the same moment, and comparing their CPU for each transfer.

## Wrong guesses

| guess | tried | pipelined /s |
|---|---|---|
| waking an idle core is the cost | poll the sockets for 200 µs before sleeping | 35,315 to 38,089; and 39,151 to 36,069 |
| the next entry waits too long | two entries in flight | 39,151 to 37,977 |
| the scheduler moves threads about | pin each node to a core | 46,137 to 40,644; and 54,509 to 39,406 |

## A hop took two turns

A thread works in turns: read the sockets, run what that sets off, then log and send. Under load a turn takes
about a millisecond. The Raft driver waited for the end of a turn, and then the link that it had written to
waited for the end of *another*, with a fresh read of the sockets in between. A commit has about a dozen such
hops. Now a turn ends in two phases, act and then send, and the sockets are read only after both.

| 7 data nodes, 6 coordinators | pipelined /s | p99 ms | interactive /s | p99 ms |
|---|---|---|---|---|
| before, though built with more optimisation | 57,021 | 70 | 28,523 | 82 |
| two phases | 62,915 | 43 | 34,074 | 65 |

An earlier pair gave 58,398 and 22,835, while the host was keeping our cores waiting. We put that down to noise.

## Cache misses

The profile is flat, and its largest leaf was the allocator taking a cold block from a free list. Side by side,
tenths of a µs of a data node's thread for each transfer, in three runs:

| | | | |
|---|---|---|---|
| before | 687 | 747 | 779 |
| jemalloc, for RocksDB too, in place of mimalloc | 635 | 703 | 719 |
| and replicas apply the log without allocating | 624 | 661 | 711 |
| and a request starts as it is read, and is spawned only if it must wait | 601 | 653 | 679 |

That is 13% in all. The coordinator gained nothing overall. Huge pages again showed no gain.

## The tail

With the median at 17 ms, p99 was 65 to 180. It was not the audit, and seldom the disk. Logging slow calls showed
that they all went to one data node for up to a second, and then to another. In those moments its thread was
never idle, was switched out 4,000 times a second, and got half as much done.

The disk has one queue, so one core takes all its interrupts. Threads that the disk wakes are drawn to that core,
and draw the threads that they wake. A busy node's thread that lands there never sleeps again, so it is never
moved, and in a closed loop all the clients pile up behind it. Pinning had put one node there for good.

A node now keeps off a core that has taken most of the machine's device interrupts, if it has eight or more
(`host/src/cores.rs`). In one pair of runs p99 fell from 90 ms to 68. Having more data nodes than coordinators
helps for the same reason: the queue then forms at the coordinators, where everyone shares it evenly.

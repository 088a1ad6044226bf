# Cores take threads only when they are busy

## The problem

Whatever is sent a statement at a time had [lost ground](beside-postgresql.md) when data nodes got [several cores](cores.md).

Each figure here is one run of about 3 s on a quiet virtual machine with 32 cores: three data nodes, one coordinator, TLS, a million accounts, pgbench, and no audit.
The same settings twice differed by up to 6%. The harness is in the commits named "Race settings for statement-by-statement transfers".

## One transfer, counted

`interactive` has five statements. CPU is the whole machine's, pgbench and polling included.

| for each transfer | 1 client | 64 | 256 | PostgreSQL, 1 | 64 | 256 |
|---|---|---|---|---|---|---|
| TCP segments | 81 | 38 | 22 | 20 | 11 | 11 |
| context switches | 261 | 27 | 15 | 56 | 21 | 19 |
| flushes of the disk | 16 | 0.81 | 0.46 | 3 | 0.26 | 0.13 |
| CPU, µs | 16,825 | 2,406 | 1,365 | 1,624 | 1,082 | 1,147 |
| its second `UPDATE`, µs | 639 | 788 | 2,205 | 177 | 323 | 1,240 |
| its `COMMIT`, µs | 3,056 | 4,287 | 6,922 | 928 | 2,322 | 8,382 |

A quarter of a client thread's samples were at the kernel's unlock that follows waking another thread. No function of ours had 2%.
With one core to a node, the data nodes' event loops spent 141 µs on a transfer. With four they spent 525, for the same requests.

## The options

| option | verdict |
|---|---|
| a connection from each client thread to each core | Not built. It removes a hand-over, but makes four times the connections, and the client threads were already saturated by sending |
| fewer cores by default | One core made 51,000 `idempotent` a second where four made 72,000 |
| pin a node's threads to one processor while it is quiet | Not built. It keeps the system calls, and [pinning lost before](turns.md) |
| **move each core's whole event loop to the first thread while it is quiet** | Chosen. Only the host knows. It takes one `unsafe impl Send` |

## What each change gains alone

Transactions a second, with that many clients.

| | `merchant-interactive`, 64 | `idempotent`, 64 | `interactive`, 64 | `interactive`, 256 | point read, 64 | `idempotent`, 640 |
|---|---|---|---|---|---|---|
| before | 253 | 16,866 | 8,366 | 16,068 | 74,556 | 69,210 |
| movable cores | 320 | 16,183 | 9,114 | 17,895 | 91,287 | 72,140 |
| a finish waits for the next entry | 261 | 17,491 | 9,007 | 16,488 | 75,717 | 73,144 |
| a thread that polls yields | 427 | 17,347 | 8,736 | 16,426 | 76,697 | 73,885 |
| **all three** | 485 | 17,349 | 9,706 | 18,755 | 90,931 | 71,976 |
| and polling however crowded the machine is | 484 | 17,959 | 9,864 | 18,020 | 94,827 | 73,242 |
| and that for 1 ms, not 0.2 | 512 | 18,896 | 9,791 | 18,609 | 98,552 | 79,699 |
| all three, with 16 client threads, not 8 | 451 | 16,870 | 8,047 | 16,840 | 82,379 | 71,169 |

- **Polling had been making a lone client slower**: 183 transfers a second with it, and 230 without. The kernel seems to queue a woken thread behind its waker, which it expects to sleep. The waker then polled for 200 µs.
- **A finish had a Raft entry of its own** unless the shard was busy. Its locks are released when it is proposed, so no client waits for it. It now waits up to 10 ms for a prepare.
  I expected that to halve the syncs. It does not, since under any load each log syncs without a pause.
- **More client threads lose**, though eight are saturated. Each has its own links, so frames get thinner.
- An idle data node's event loops take 14 ms of CPU a second, on a loaded machine where the node took 47.

# Fused steps: a transaction that arrives whole needs no snapshot

## The problem

The baseline runs a pipelined transfer as it runs an interactive one: a start timestamp, three writes
one after another, a prepare, a commit timestamp and a decision. That is seven round trips from the
coordinator, although it had the whole transaction in hand before the first. And any transfer that
waited for a lock then found a version newer than its snapshot, and had to start again.

## What was built (`5150ce8`)

A transaction that only writes rows that it names, and returns none, depends on nothing but rows that
it locks. So it can work on their newest versions and in effect run at its commit timestamp. We call it
*blind*. It takes no start timestamp, cannot conflict, and sends each shard one message that locks,
evaluates and prepares: three round trips.

The design set three conditions, and each found a cheap answer.

- **Errors as if run in order.** The fused attempt either succeeds or says nothing. On any refusal the
  transaction is run again a statement at a time, and that run's error is the answer. A decline costs
  double; 0.25% of the workload's transfers take this path.
- **No added deadlocks.** The fused attempt never waits for a lock. The run in order waits as the
  application meant it to. Falling straight back to the ordinary path would have been less code, but
  that path needs a hot row to itself, which makes more fused attempts fail, and so on for good.
- **A late copy must not apply twice.** Under a snapshot it fails on its own version. With none, it
  would be prepared again, found committed at the home, and applied again. So a leader lets each
  blind transaction begin only once (`shard/src/arrivals.rs`).

The protocol layer has no second interpreter for pipelines. The session answers each statement at once,
provisionally, and if the bet is lost the connection rewinds, as it already did after a conflict.

Not done: letting the home's writes ride with its decision. It saves one log command in seven, and
needs the home to track every snapshot at which it served those rows.

## The race

32 cores, 8 data nodes and 6 coordinators, pgbench with 256 clients, three runs each, in turn:

| | pipelined /s | CPU µs each | interactive /s |
|---|---|---|---|
| baseline (`b7cde38`) | 18,443, 19,816, 21,085 | 877 | 17,090, 18,273, 18,963 |
| blind, with tallies | 19,074, 21,275, 22,825 | 749 | 14,995, 17,652, 18,334 |

That was a disappointment: 7%, within the noise. We had guessed that round trips were the cost on one
machine, and they were not; see `store-writes.md`. It was kept because hot accounts cannot be carried
without it (`hot-accounts.md`), and because on separate machines round trips and packets are the cost.

## One durable round against two

The challenger (`7f5bbeb`, on `c64b85b`) takes the commit timestamp first and lets it ride on the
prepares. It keeps no decision; a reader questions every participant. It passed 20,000 simulator seeds.

| for each transfer | two rounds | one round |
|---|---|---|
| round trips, and durable ones | 3, 2 | 2, 1 |
| messages to shards | 6.3 | 5.3 |
| log commands, and bytes | 7.0, 308 | 5.6, 422 |
| off the fast path, Zipf with four reads | 0.3% | 6.2% |
| readers' extra messages, the same | 1.3 | 3.9 |

On separate machines (8 data nodes, 2 coordinators, 512 clients, 4 s runs), each had two complete runs,
of which only the first pair shared machines:

| | two rounds | one round |
|---|---|---|
| 12,000/s, 1%/30%: p50 and p99 ms | 31 and 61; 25 and 47 | 18 and 35; 16 and 32 |
| Zipf /s | 14,331; 17,452 | 20,923; 22,639 |
| Zipf with four reads: /s, p99 ms | 6,577, 57; 7,411, 47 | 6,950, 57; 6,922, 52 |
| merchant /s | 18,300; 12,933 | 23,128; 19,396 |

**One round is faster: about 40% off a write's latency.** With reads in the mix the gain is gone. It
lost all the same, on what happens when something fails:

- Any one participant without a leader holds up readers and folds on healthy shards. With two rounds
  only the home can.
- An unanswered prepare is an unknown outcome, where with two rounds it is a safe abort. It cannot even
  be reported at its statement, so the connection has to be ended. The simulator found that, after
  3,000 seeds had passed.
- It does nothing for interactive clients, so it would be a second commit protocol beside the first.

On the same machines, two rounds with the later changes to links and store gave 18 to 20 ms and 32 to 37,
which is most of the gap. If the fleet's p99 must come down further, this is the first thing to revisit.

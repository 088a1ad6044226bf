# Overload

A coordinator took on all the work that its 20,000 connections sent, and refused nothing.

Now 1,024 connections may be at work at once (`postgres/src/admission.rs`), on each thread that serves
clients: 2,048 on a coordinator of six cores or more. The others wait in order of
arrival, and after 5 s are refused with 53000, having done nothing. A transaction that has begun never
waits there: those who hold the turns may be waiting for its locks.

- **Why 1,024.** An eighth of 150,000 transfers a second, at 50 ms each, is 940 under way.
- **Why 5 s.** A failover takes up to 2 s, and should look like a delay.

With 8,000 closed-loop clients on one coordinator, Zipf 0.99 and a busy machine, 6,543 commits a second
took 1.21 s at the median and 1.65 s at worst, with no errors: a fair queue, short of its bound. The
refusal is shown in the simulator (`crates/sim/tests/connections.rs`).

## What this does not cure

`ledgerline drill --schedule overload --skew zipf --hold-seconds 15` still misses its target. Its 2,000
clients, on three coordinators, all get a turn, and then queue at a few rows: 514 commits a second, and
21,460 requests unanswered within their 5 s. There was no election, and the longest read took 74 ms.
A wait for a lock has no bound but `statement_timeout`, as in PostgreSQL.

We tried two cures. Each row is one run, on a busy machine; the first three held the overload for
30 s and the rest for 16 s.

| | commits a second | unanswered | refused |
|---|---|---|---|
| as it was | 847 | 13,498 | 0 |
| at most 256 wait for a row, and the next gets 53000 | 221 | 5,336 | 1.1 million |
| at most 64 | 226 | 979 | 1.2 million |
| as it was | 819 | 15,318 | 0 |
| a blind transaction that runs out of patience is tried blind 3 more times | 1,347 | 8,915 | 0 |
| 8 more times | 2,226 | 7,216 | 0 |
| for ever | 1,719 | 5,599 | 0 |

**A bound on each row's queue lost.** The refused came straight back, commits fell, and some still went
unanswered. Those two runs shared the machine, and their peaks were half of the first's.

**Three more blind tries stayed.** Falling back to exclusive locks does feed the queue. With 8 or more, the
longest read rose from about 0.1 s to about 1 s, which we did not trace. It made no difference to the
300 or so requests that go unanswered after a failover, with 512 clients at 1,200 transfers a second.

The fallback is not the whole cause, since never falling back leaves thousands unanswered. Our guess at
the rest: an interactive writer waits for a row's additions to drain, while their transactions wait at
other hot rows behind other such writers, so the waits multiply along the chain.

A client that stops reading its rows, or stalls in a COPY, keeps its turn meanwhile.

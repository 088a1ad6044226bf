# Overload

A coordinator took on all the work that its 20,000 connections sent, and refused nothing.

Now 1,024 connections may be at work at once (`postgres/src/admission.rs`). The others wait in order of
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
A wait for a lock has no bound but `statement_timeout`, as in PostgreSQL. We did not bound each row's
queue, because `pgbench` and most applications would not retry the refusal.

A client that stops reading its rows, or stalls in a COPY, keeps its turn meanwhile.

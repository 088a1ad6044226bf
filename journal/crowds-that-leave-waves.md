# Crowds that leave waves

## The problem

[Waves](numbered-transactions.md#one-ordinary-row-that-every-transfer-adds-to) let 128 numbered transactions share one turn at a hot row. One that runs in the ordinary way takes as long a turn by itself.
So a few hundred of those make a queue of seconds. `wallet-fee` had a p99 of 1.9 s with 256 clients. With 1,024, pgbench ended on "more transactions want this row than can be served".
An earlier fault test saw the rate collapse for good in four runs of seven.

## Causes, in the order in which they were found

| cause | change | `wallet-fee` after it |
|---|---|---|
| Each of a burst of failures doubled the number that skip the fast path, up to 1,023. A row was crowded only after four refusals in 200 ms, which so few tries never make | Failures during a rest count for nothing. A second refusal of one transaction marks its rows. One that fails in a wave draws again, up to five times | 256 clients: 5,000 a second, p99 60 ms, where a like run on disk had ended in that error. 1,024: still the error |
| Those that rested joined the ordinary queue | One that may join a wave never rests | 1,024: still the error |
| **A connection's first transaction never followed templates.** Its `Parse` had come alone, which forbids a guess at the catalog until the next commit. Only templates join waves | Templates need only that no guess is open | 1,024: 9,000 a second, p99 217 ms |

These are single runs with folders in memory, at a load of 60 to 100 on 32 cores, without their first two seconds. So they show only whether it collapses.
My wrong guess, twice, was that the crowd had been driven out of the fast path. It had never got in. `ledgerline.statements` showed that: a lone client's three transactions had two fast `BEGIN`s.

In three runs of 18 s, with two hot rows, 80 clients on two coordinators and a kill, pause, restart or split every second or two, the rate came back after each fault. Each row's numbers followed its commits.

## Open

A transaction with no template, such as a call of a function, still joins no wave.

# Backlogs wait at doors

## The problem

Every fallback was dearer than the route that it left, and nothing bounded how many took it. So DDL, a stall or a crowd could lower the capacity below the load, for good.
In 0.5.0, `ledger` made 14,184 transfers a second with 600 clients and 5,280 with 9,000, and `ledgerline.statements` showed 12,086 that had left the fast path in 11 s.

## Options

| design | verdict |
|---|---|
| Check a blind commit's premises in the new epoch, as a plain one's are | It would waste no commit. But a blind plan is a guess, so its names must be resolved again too, and a wave's members must reach the oracle in order. Not built |
| **Plan again, and gather again** | Chosen. The oracle's check stays as it is. A transaction that was waiting for a wave keeps numbers that were drawn in the new epoch, or each DDL would send the whole queue round again |
| Have waiters keep their turns of admission | A crowd at one row would shut out those who want other rows. Not built |
| A fixed bound on numbered transactions | The right one depends on the data and the number of coordinators. Not built |
| **A bound that follows the share of refusals** | Chosen. Its constants were reasoned out, and not tuned |
| A door for the busiest of a transaction's rows, held until it ends | Those stuck at another row would shut out bystanders. Not built |
| **A door for each row, held only while that row is asked for** | Chosen. Each waits only behind those that it would have waited behind at the shard |
| Commit the write sets at a row's door as one batch | Only this would raise the rate of exclusive updates to one row, and so of a mix of styles at one merchant. It is a new protocol. Not built |

## The cost at the peak

`d134aa86` and the new build in turn, three runs each, by `bench/hiccups BINARY --trials --peak-clients 256 2048 --peak-seconds 4 --accounts 1000000 --coordinators 1`.
The machine had 32 virtual cores, which waited for their host about half as long as they ran, so the runs differ widely.

| transfers a second | clients | before | after | medians |
|---|---|---|---|---|
| `pipelined` | 256 | 22,129; 19,598; 19,619 | 42,382; 14,469; 19,546 | the same |
| | 2,048 | 42,800; 53,618; 52,274 | 104,579; 41,566; 52,051 | the same |
| `ledger` | 256 | 15,808; 15,031; 16,144 | 15,701; 11,098; 13,362 | 15% less |
| | 2,048 | 38,486; 30,274; 35,868 | 33,519; 30,271; 31,789 | 11% less |
| `wallet` | 256 | 7,314; 6,366; 8,520 | 6,158; 5,566; 6,110 | 16% less |
| | 2,048 | 13,148; 10,498; 13,423 | 11,264; 10,776; 11,099 | 16% less |
| `ledger`, Zipf | 256 | 7,943; 6,262; 9,718 | 7,020; 7,644; 7,648 | 4% less |
| | 2,048 | 18,025; 12,251; 16,198 | 13,670; 17,781; 14,248 | 12% less |

All six figures for numbered transfers are lower, so there may be a real cost of a tenth or more. It was not traced, and the changes were not timed one by one.

## The sweep

One run of 24 of the 33 pairs of style and skew, with 12,000 connections, three coordinators and one thread to a node. Four clusters shared that same machine.
The peak was the better of 32 and 600 clients. For the styles that arrive whole that is below the capacity, so their stalls were at less than 80% of it.

| style | skews that passed the stall, the overload and the crowd | failed |
|---|---|---|
| `ledger`, `wallet` | hot, Zipf, merchant | |
| `pipelined` | hot, Zipf | merchant: 8% and 3% of the peak |
| `idempotent` | hot, Zipf | merchant: 72% and 73% |
| `returning`, all styles mixed | hot, Zipf | |
| `ledger-cached`, `orm`, `read-committed` | hot | |
| `interactive` | hot | Zipf: the crowd kept 70% |
| `guarded` | hot | merchant: 40% and 31%, and no recovery from the stall |
| `idempotent`, `ledger` and `wallet` mixed | | merchant: the rate came back after the stall, but the p50 was 201 ms where it had been 17 |

## Wrong guesses

- **That transfers which named their rows out of order were slow for their escorts.** With prepared statements, half of them reversed cost little. The tester's load used simple queries, [which had no template](bugs/backlog-3-a-lifted-sequence-has-no-template.md).
- **That a wave's queue was door enough.** It holds nothing, but a full wave could be [too large to finish](bugs/backlog-2-waves-too-large-to-finish.md).

## Open

- [Crowds at one merchant](bugs/backlog-4-crowds-at-one-merchant.md).
- A transaction that changes one row twice takes the plain route. A tenth of those halves the rate on a few busy rows.
- A numbered transaction that has no template joins no wave, and waits at no door.

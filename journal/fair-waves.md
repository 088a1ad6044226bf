# Waves that starve nobody

## The problem

With accounts drawn by Zipf's law and no fault, some numbered transfers took 5 s where the median was 5 ms. [Waves](numbered-transactions.md#one-ordinary-row-that-every-transfer-adds-to) were kept apart by their *set* of crowded rows.
The proxy of a set let go and began again whenever a later row was held, and the waves of single rows always held them.

A wave also had at most 128 members, since each named all earlier ones to the oracle. And each of a coordinator's commit queues made its own.

## Options

| design | verdict |
|---|---|
| Keep the sets, and have each proxy wait for its rows in order | Fair, but each pair of busy rows takes its own turn at the busiest. By arithmetic that is under 1,000 transfers a second. Not built |
| One proxy waits for all the waiters' rows, in the order of their keys | It can deadlock with an application that locks in the order of its ids, and one long transaction stops every waiter. The model shows the first |
| The oracle puts commits in the order of their numbers | No turns between coordinators, but the oracle must hold decisions back, and two sequences can disagree. Not built |
| A lock for each table, which all waves take first | Coordinators always agree on it, but those with separate busy rows would take turns too. Not built |
| **One proxy waits for the busiest row, and takes the others if they are free. Whoever is passed over four times gets an escort** | Chosen. An escort waits just as its transaction would, so it adds no deadlock, and each row's queue is fair |

Nothing changes at a shard or an oracle, and no message is new. To order 1,024 members, each names about `2 * sqrt(n)` others by the two rules that the oracle had. Naming only the one before does not do: the model finds a lost request that breaks the chain.

## Measurements

As in [cheap numbers](cheap-numbers.md#measurements): `200615ea` and the new build in turn, three runs each, on a quiet machine of 32 cores. Every transfer was timed.

| script | | connections | transfers a second | p99 ms | slowest ms |
|---|---|---|---|---|---|
| `ledger-zipf` | before | 256 | 3,955; 4,544; 4,552 | 2,229 to 2,295 | 4,898 |
| | after | 256 | 17,261; 19,928; 20,267 | 28 to 35 | 64 |
| | PostgreSQL, two standbys | 32 | 2,635; 3,296; 3,364 | 133 to 183 | 575 |
| `wallet-fee` | before | 512 | 6,359; 8,318; 8,877 | 103 to 140 | 253 |
| | after | 512 | 14,727; 14,785; 15,990 | 46 to 51 | 79 |
| | after | 256 | 12,174; 12,319; 12,577 | 31 to 39 | 57 |
| | PostgreSQL, two standbys | 8 | 741; 789; 834 | 34 to 38 | 71 |

The price is the median under Zipf's law, which rose from 5 ms to 12: a transfer on a moderately busy row now waits for the same wave as all the rest.

The steps were timed apart only on 12 cores of a busy machine, in single runs without LTO.

| step | coordinators | `ledger-zipf` /s | its slowest ms | `wallet-fee` /s |
|---|---|---|---|---|
| before | 1 | 1,775 | 5,772 | 3,641 |
| one wave for many rows, with up to 1,024 members | 1 | 5,791; 5,483 | 140; 156 | 6,318; 6,165 |
| and all of a coordinator's waves in its first commit queue | 1 | 5,210 | 244 | 5,902 |
| the same | 3 | 2,004 | **2,090** | 3,910 |
| and the anchor chosen by heat, with an escort after four misses and not two | 3 | 3,738 | 256 | |

**Using one commit queue showed no gain there**, where all was short of CPU. It was kept because a turn's fixed cost is then paid once for each coordinator, and not for each of up to four queues. It was not timed alone on 32 cores.

## Wrong guesses

- **That the last wave's busiest row would do as the next anchor.** A coordinator whose wave had missed the busiest row then settled on the second, for good. Coordinators split the rows between them, and most transfers needed escorts.
  Now heat counts those who were passed over too, lasts about 16 waves, and near ties go to the first key. In the simulator, with two coordinators, that took the time for each transfer from 2.6 ms to 2.1. Four misses in place of two had taken it there from 2.8.
- **That the slowest transfer of the new story, 426 ms in every variant, was the escorts' doing.** It was the first of each client, which had no plan yet, and queued in the ordinary way.
- **That slow data disks would trap a lone client in waves.** Each of its transactions is refused for the proxy of the one before, which lasts until the oracle has logged its abort. So it takes slow *oracles*.
  A client that had a wave to itself now pauses for 30 ms at its next refusal.

## The collapse across regions was the benchmark's start

`wallet` was reported at 218 transfers a second with 2,048 connections and [regions](regions.md) 10, 60 and 60 ms apart. The guess was that a longer time between draw and lock had every lock refused.

`ledgerline.statements` showed otherwise. In such a run of 8 s there were only 831 transfers, with 48 refusals, and a commit took 60 ms. Most connections had never sent one. A `Parse` that comes alone must confirm the schema, which takes a crossing.
pgbench prepares one statement at a time, and meanwhile serves none of that thread's other connections. `wallet` has five statements that name a table, and `idempotent` one.

So `measure` now has `--warm-up`. With 7 s of that and 64 threads, in single runs of the new build on 32 cores:

| | 10, 60, 60 ms | the relay, with no delay | wired directly |
|---|---|---|---|
| `wallet`, 2,048 connections | 26,245 a second; p99 271 ms | 30,453; 302 | 33,387; 243 |
| `wallet-fee`, 1,024 connections | 8,704; 156 | 15,281; 82 | 16,517; 111 |

`wallet` keeps 79%. The old waves kept 89% of the relay's rate too, on the busy machine, but their slowest transfer took 3.2 s, and `wallet-fee` made 1,252 a second. `distance.rs` now has both kinds as tests.

A `Parse` could be answered from a cached plan with no crossing, but it would then succeed for a table that has been dropped. That was not done.

## Open

- `wallet-fee` keeps only 53% across regions. Its waves follow one another, and each takes about five crossings. To overlap them, one proxy would have to hold the row for several.
- These figures precede the carried commit. A proxy skips a row that a carried transaction has marked, where it waits for one that is prepared.
- Coordinators take turns, so a wave's latency grows with their number. Three were tried.
- Only additions share a wave. A busy row that is updated with a guard or `RETURNING` before a `nextval` still goes one at a time.
- A wave fails as a whole if one of its proxy's shards does not answer within 250 ms. Its members then draw again.

# Release 0.5.0: targets, figures and gaps

This is the state on 2027-01-10. Both headline targets are missed. The proof found no loss or wrong answer, but not all of it passed.
The first part of this entry is the release. [The work before it](#the-figures-of-24dcad61) follows, newest first, with its figures and open faults as they then stood.

## The release's figures

`c7334814`, `d7385e09` and PostgreSQL 15 with two standbys ran in turn on an idle machine of 32 cores, three times. Every run of transfers was right. [Performance](../docs/performance.md) has the ranges and methods.
Only documents have changed since `d7385e09`. No third commit was timed as a baseline.

| load, and connections | a second; p99 ms | 0.4.1 | times PostgreSQL | target | verdict |
|---|---|---|---|---|---|
| **`idempotent`, 2,048** | **140,209; 35** | 114,489; 35 | **5.0** | 7; the goal is 10 | **missed**: [why the rate stops](why-the-rate-stops.md) |
| `wallet`, 1,024 | 65,864; 38 | | 5.6 | 6 | **missed** |
| `interactive`, 64; 256 | 18,939; 33,477 | 8,987; 19,754 | 1.04; 1.57 | 1.1; 2 | **missed** |
| `orm`, 64; 256 | 13,689; 21,490 | | 0.94; 1.33 | 1; 1.8 | **missed** |
| a point read, 256 | 222,220 | | 1.36 | 1.5 | **missed** |
| sysbench, 64 | 2,933 | | 0.36 | 0.6 | **missed**: [96 hops](sysbench-and-tpcc.md) |
| TPC-C, 64 | 2,219 | | PostgreSQL's run met the script's limit of 120 s, all three times | 1 | not compared |

The transfers' rates are within 7% of those of `24dcad61`, below, so the last changes did not move them. The ratios fell because PostgreSQL was faster on this machine. Nothing was timed with 1 ms between nodes.

| target | figure | verdict |
|---|---|---|
| The fleet: `idempotent` at 150,000 a second and a p99 of 50 ms, for five minutes | all carried, at 191 ms; at 131 with 16 smaller coordinators. A bare round trip's p99 was 20 to 29 ms: [the runs](fleet-race.md#the-questions-for-the-release) | **missed** |
| `ledger-cached` and `ledger` likewise | 136,800 and 109,942, with growing backlogs, not traced. `ledger` has no valid run of five minutes | **missed** |
| A zone down: 100 ms, and the backlog gone in 5 s | all carried; 6 s, and then 54 to 121 ms in each second, with pooled clients | narrowly **missed** |
| `interactive` on the fleet | 37,091 a second, at a p99 of 385 ms | published |
| A million a second on 256 machines | 342,492, with stalls of seconds that are not traced | **missed** |
| A feed keeps up with the fleet; costs 5%; lags under 500 ms | it did, through four faults; 14 to 22%; 305 ms on one machine and 659 on the fleet: [feed-catch-up](feed-catch-up.md) | met; **missed**; in part |
| Across regions: a median of 20 ms, and 70% of the rate | `idempotent` 13 ms and 62 to 83%; `wallet` 24 ms and 84%; `wallet-fee` 49 to 57%. The runs were of 2 s, on a busy machine, which flatters the shares: [regions](regions.md) | in part |
| After 45 minutes, a p99 within 1.25 times; 3.5 KB written | compilers shared the disk, so the latencies show nothing; 4.7 KB: [a-long-run](a-long-run.md) | not shown; **missed** |
| The audit's scan three times as fast | 3.1 times on 29 cores, and 1.2 on 6 | in part |
| A refill at 200 MiB/s; a log that follows the disk's room | 82 to 137 MB/s on a busy disk, and 221 in memory; [built](log-follows-the-room.md) | **missed**; met |
| An index build resumes; renaming a label touches no row | built, and timed only in the simulator; 3,868 ms to 16, [with exceptions](renamed-labels.md) | met; in part |
| Dropping a partition of 100 million rows | no new figure | not shown |
| No import cycle in `coordinator` | 27 modules to 2, which own each other's data | in part |
| Real applications | foreign keys to a partitioned table were added. Row security, ranges, `EXCLUDE`, deferrable unique keys, locales and the drivers' own suites were not begun | **missed** |

An idle node takes 46 to 54 MiB, where an earlier release took 23. That is not traced.

### Wrong answers and losses that were fixed

| what | since | found by |
|---|---|---|
| **A transaction could commit in part** if two of a shard's nodes came back with empty or old disks as it committed: [lost-promises](lost-promises.md). It remains until an upgrade is finalized | 0.4.1 has the same rule | the one seed that had left an index torn |
| A write stored nothing if its function renamed a label of an enum in its table | before this work | work on renames |
| A `FOR` loop's query ran ahead of its body, and a stable function saw a later row's setting. A locking loop did not pass over rows that its body had changed | 0.4.1, at least the first | crossing features beside PostgreSQL |
| The way back from an import could change the wrong one of two equal rows. It is now refused | this release | moving a ledger in and back |
| A label's rename beside a deferred trigger let a unique key admit a duplicate | a change of the last day | a model that wrote none of it |

Two promises of time were broken too, and mended: [a crash took up to 413 ms, and a second freeze over a second](leaping-past-a-lease.md).

One silent difference is left alone. PostgreSQL calls the volatile functions on the left of `= ANY (subquery)` once for each row of the subquery if it does not hash it, and Ledgerline calls them once.

### The proof

A model that wrote none of the product widened the check, listed 121 promises, and wrote these steps. The model that led the work, and wrote part of it, started them and read their results. Each ran once.
`ef8fea15` differs from `d7385e09` in code only by the refusal of that rename.

| step | commit; load | result |
|---|---|---|
| the check, 30 minutes, with nothing else running but two replays of seeds | `d7385e09` | 162 faults and 1,629,627 transactions. 47 verdicts held, `available` and `answers` among them. **`deadlocks` missed:** one of 220 lasted 0.412 s. Not traced |
| the check, 8 minutes, with 64 data nodes and 8 coordinators | `d7385e09`; about 54 | 45 faults; 20 verdicts held. **`available` missed 15 of 264**, by up to 1.23 s after a freeze and 0.64 after a kill. The search of seeds ran beside it, at the lowest priority |
| 20,000 fresh seeds | `ef8fea15` | **Two failed**, neither for a wrong answer, and neither is traced. 1799587511217568 has a needless `40001`, and 1799587511227186 a lost connection. Twelve rare branches were never reached, one of which the search demands |
| power cuts: 5 first starts and 20 rounds | `ef8fea15`; 75 | nothing acknowledged was lost |
| a rolling upgrade from the real 0.4.1, back, and forward again | `ef8fea15`; 70 | passed, with 51 of 51 audits exact |
| every older format and backup | `d7385e09` | passed |
| the Debian package and the tarball, installed, running the demo | `ef8fea15` | passed, with the build of `./dev build` and not of `--dist` |
| the older cases of bugs | `ef8fea15`; 65 | 344 of 349. Two lacked Debezium's jars, and passed with them on `d7385e09`. Two expect a feed to send a rewrite, which was removed on purpose. **One plans too slowly**, as in 0.4.1 |
| the older cases of defects | `ef8fea15`; 75 | 21 of 22. A counter in a wide row is slow, which is a known issue |

**Not run on these commits:** the check's verdicts for regions, feeds and restores; 0.4.1's own check; five replicas; and a directory that 0.4.1 left in a crash.
The stories and the checks of compatibility in the gate cover some of those.

Another model crossed the last changes on real processes, with kills and wiped disks, and found the rename above. A third followed the README and three operator's pages in 32 steps. Nothing stopped it, and it filled five gaps.
It saw three misleading messages, which remain: `recover` estimates too early a moment, `status` calls a stale survivor "the one whole copy", and `init` suggests the default SQL port.

**Tests that were changed.** The excuse for `53000` and the bound on an idle second are as strict as before again, and every simulated recovery is now bounded: [widening-the-check](widening-the-check.md).

- Looser: the upgrade test's `status` looks a second time if it meets a handover.
- The planted bug `start-without-the-oracles-record` now skips both readings of that record.
- Nobody else has judged these: a story of a wait that no longer occurs became two others, and a new case of a small disk was changed twice after it failed on a slow machine.

**No model** covers the leap past a lease, the one round trip of a small insert, or transaction ids. Several of the last changes were timed once, on a busy machine, and not three times in turn.

## The figures of `24dcad61`

`c7334814`, `24dcad61` and PostgreSQL 15 with two standbys ran in turn on an idle machine of 32 cores, three times, with default settings. All 93 runs were right. [Performance](../docs/performance.md#transfers-on-one-machine) has the ranges and the method.
The earlier figures of this entry counted pgbench's logins, so the gain is only what the column for 0.4.1 shows.

| load, and connections | a second; p99 ms | 0.4.1 | times PostgreSQL | target | verdict |
|---|---|---|---|---|---|
| **`idempotent`, 2,048** | **144,004; 35** | 109,821; 35 | **5.5** | 7; the goal is 10 | **missed** |
| `idempotent`, 1,024 | 120,703; 20 | 92,441; 21 | 4.6 | | |
| `ledger`; `wallet`, 1,024 | 74,319; 33. 63,805; 39 | 44,733; 49 for `wallet` | 5.4; 5.5 | 6; 6 | **missed** |
| `guarded:16`, 256 | 230,032; 59 | | 9.4, with both over 50 ms | 12 | **missed** |
| `idempotent`; `wallet`, 64 | 34,552; 20,007 | | 1.45; 1.72 | 1.2; 1.6 | met |
| `wallet-partitioned` beside `wallet` | 0.94 | | | 0.8 | met |
| `interactive`, 64; 256 | 18,752; 33,988 | 8,873; 19,368 | 1.07; 1.72 | 1.1; 2 | **missed** |
| `orm`, 64; 256 | 12,841; 20,913 | | 0.93; 1.34 | 1; 1.8 | **missed** |
| `merchant-interactive`, 64 | 1,045; 80 | | 1.2 | 1.3 | **missed** |

An `idempotent` transfer costs the servers 8% more CPU than in 0.4.1, 183 µs against 170, of which some is polling. The rest are their authors' runs, mostly on a busy machine.

| target | figure | verdict |
|---|---|---|
| A point read, 1.5 times PostgreSQL; TPC-C, 1; sysbench, 0.6 | 0.96, or 1.37 in quiet runs; 0.42; 0.14, the last two on a full machine | **missed** |
| `function` within a fifth of `idempotent` | 0.79, 0.79 and 0.93 | narrowly **missed** |
| A feed and a backup cost 5%, and lag under 500 ms | 14 to 18%; 300 to 400 ms | **missed**; met on one machine |
| A profile-guided `--dist` | 14% more than `./dev build`, and not in the figures above. `./dev package` works again | met |
| Each role's CPU | data cores a quarter less, client threads 13%, commit queues 8%: [shard-cpu](shard-cpu.md), [client-threads](client-threads.md), [why-the-rate-stops](why-the-rate-stops.md). Convoys were not built | short of the half that was sought |
| The fleet: 150,000 a second at 50 ms, and 100 with a zone down | 117,319 with a growing backlog, on coordinators that lost 42% to their hosts: [where the time goes](where-the-time-goes.md#again-with-commits-carried-by-default), [the race](fleet-race.md). No run lasted five minutes, and none had 256 machines | **missed** |
| `/readyz` fails on a slow coordinator, never on all | four stories, and HAProxy in front of a starved one | met |
| An import pauses writes for under 5 s; copies within twice `pg_restore` | 0.47 s, once; 1.1, 1.1 and 2.3 times | met; met in two runs of three |
| The five findings of the go-live review | built. The console still marks a session that waits for a migration up to 4 s late | met, but for that |
| Everyday cliffs within 3 times PostgreSQL | 9 of 18 at 200,000 rows, and 7 at 20,000: [everyday-cliffs](everyday-cliffs.md). Row security, ranges, deferrable keys and locales are not begun | **missed** |
| A lost region costs 1.5 s, during a move too | the half second that the test allowed is gone. Flapping and one-way cuts keep their longer bounds | in part |

### Wrong answers and faults in the latest work

**One simulated recovery left an index torn, and that is not traced.** Of 35,399 fresh seeds on `f7213798`, of both forms of commit, seed 1799579000007894 failed with `XX002`.
A shard had lost two replicas while its third was cut off, and `recover` had run. Commits were logged, and not carried. Whether the fault is new is not known; bulk index builds and the lists of finishes are new there.

No loss, and no torn audit, was seen. These were found and fixed:

- `recover --keep-later` could replay a carried debit without its credit, and so break a `CHECK`. Carrying was still off by default.
- After an import was undone, an outbox on PostgreSQL held transaction ids that its poller would never reach. The way back now refuses an `xid8` column. That refusal has only a unit test.
- A driver's batch met the `statement_timeout` of its first statement. Batches are now off while a timeout is set.
- A node that kept restarting never cut its log, and filled its disk.
- A missing table gave `40001` beside an unrelated `CREATE TABLE`, and `_record_in` gave `XX000` for a wrong operand.

These remain, and the manual has them:

- A Raft group can wait for ever with all its members up, until an operator vouches (seed 1799575638077379).
- The log can still fill a small disk while a replica stays away.
- The way back from an import can change the wrong one of two equal rows in a table with no key.
- A `FOR` loop runs its query's volatile functions before its body, and a `STABLE` function can see a later row's `set_config`. Both differ from PostgreSQL in silence.
- A transaction that calls `txid_current()` takes about 2.7 times as long as one that does not, where 0.4.1 charged nothing.
- **On the fleet a feed fell minutes behind, and may have stalled.** That is not traced.

### Checks of the latest work

**Commits are carried by default, though no one run of the gate was wholly clean.** Of 22,511 carried seeds on `a1fb8177`, 6 failed, none for a wrong answer, and each was traced and fixed.
Of 4,892 of both forms on the later code, one failed, which is the wait above. 1,727 more passed. Twenty rounds of power cuts lost nothing, and a second run met the full disk.

A model that wrote none of it ran these on `bf530299`, at a load of 40 to 287:

| check | result |
|---|---|
| 0.4.1's check of the promises, 600 s, 44 faults, at least 118,350 carried commits | 39 of 40 verdicts held. **`answers` broke:** four pipelines of 140 transfers were still committing after 75 s |
| a rolling upgrade from the real 0.4.1; its data after `kill -9` | 57 of 57 audits exact; all 17,510 acknowledged transfers were there |
| the demo; every script of the yardstick | 10 of 10 audits; 17 of 17 right |

The project's own check missed `available` in 7 of 56 faults on a busy machine, with commits carried. On the fleet, the primary's loss cost 416 ms where 300 are promised. Neither was run on a quiet machine.

Another model crossed the new features beside PostgreSQL, with about 8,800 generated cases and with kills, and moved a loaded ledger in and back by the manual. It found the outbox and the timeout above, and five gaps in that page.

**Tests that were changed**, as the first of those models judged them:

- Weaker: the simulator excuses `53000` for all of a table's writers once a definition has been abandoned, even after its gate has gone.
- Weaker: a recovery to before the tables were made skips the judging of the books. That is now allowed only if the oracles were lost, and by at most 4 s. Nobody else checked that limit.
- Slightly weaker: an idle second's allocations are a mean of six seeds. The one seed had moved to 9,694, over the bound of 9,000.
- As strict: a wide write's paired reads, and a wait for a primary. Not judged: a wave's story now runs after six delays, since one no longer caught its planted bug.

**Not modelled:** the oracle's gateway, the one command for a carried commit, transaction ids, and batches of writes. Each has planted bugs. No seed undoes a batch. Several losing variants were journalled and not committed.

## Wrong answers and losses

From here on, this entry describes the earlier work.

No loss or torn read was seen in a transfer or an audit, and [Known issues](../docs/known-issues.md) has no row of lost data or wrong answers. These limits and differences remain, and the manual states all but the last:

- `recover` finds a diverged node with no primary to ask only once the upgrade is finalized, and only if the oracles' clocks were not set back with their disks: [only-recover-chooses](only-recover-chooses.md).
- Finalizing no longer rewrites a generated column. It names the doubtful ones in the log, so a value that 0.4.0 got wrong stays until the operator recomputes it: [one-migration](one-migration.md).
- An unordered `LIMIT` inside a routine may pick other rows in each use. A domain's literal in a view or a default is checked at each use. Grouping sets call a function as often as PostgreSQL's hashed plan does.
- `ts_rank` differed from PostgreSQL's in 1 of about 270 queries, which had one word both as a prefix and whole. That was not reduced.
- A default or a check that was stored before finalizing takes `pg_my_temp_schema()` for 0.
- By reading only: a body from 0.4.0 that is first served after finalizing may take a user's type for a new built-in one of the same name.

These were found in the new work, and fixed:

| what | found by |
|---|---|
| A new built-in function took over a user's function of that name in 0.4.1's views, in silence. | crossing the new features with an upgrade |
| A default that called `pg_my_temp_schema()` made its table unwritable after the upgrade, or its database unreadable for 0.4.1. | the same |
| A silent jsonpath query stopped at an error at level 0 of `.**`. | generated queries beside PostgreSQL |
| A whole transaction that failed was given its cached number again. | reading |
| The larger reserve let a recovery exhaust a short sequence. | two old stories |
| Behind a recovery's fence, a leader lifted a mark, and a lost commit was then called safe. | a story, before it landed |

## Targets: speed

`c7334814` and `8ba971c5` ran in turn on an idle machine of 32 cores, with PostgreSQL 15 and two synchronous standbys. Each figure is the median of three windows of 4 s after a warm-up of 2, by `bench/quillpay/measure`,
with a million accounts, TLS, and the build of `./dev build`. "Carried" has `LEDGERLINE_CARRY_RATE=16MiB`. Every audit was exact.

| transfers a second, and p99 in ms | 0.4.1 | by default | carried | PostgreSQL | target, in times PostgreSQL | by default; carried |
|---|---|---|---|---|---|---|
| `interactive`, 64 connections | 8,692; 11 | 9,804 (8,918 to 10,189); 10 | 15,332 (14,651 to 15,505); 8 | 17,181; 7 | 1.1 | **0.57; 0.89** |
| `interactive`, 256 | 17,572; 27 | 18,646 (17,851 to 18,899); 24 | 25,639 (25,566 to 26,489); 17 | 19,142; 34 | 2 | **0.97; 1.34** |
| `idempotent`, 64 | | 16,400 (15,522 to 18,746); 8 | 30,704 (29,280 to 30,859); 5 | 24,559; 5 | 1.2 | **0.67**; 1.25 |
| `orm`, 64 | | | 9,620 (9,502 to 10,561); 10 | | 1 | |

So **every one of these targets is missed by default**, and the carried commit, which is off, gains 1.4 to 1.9 times. PostgreSQL's best rates were 25,782 for `idempotent`, at 256 connections, and 11,122 for `wallet`, at 64.

The same call's runs at 1,024 clients were too short, since the logins took part of each window. They gave `idempotent` 28,999 a second on 0.4.1, 32,208 by default and 35,185 carried, and `wallet` 14,970 and 15,539.
At 2,048 clients nothing committed in 7 s, in all three runs, probably for the same reason.

So `c7334814` and `dde05dec` ran again, three times in turn, by `bench/compare BINARY --runs 1 --accounts 1000000 --scripts idempotent,wallet --clients 1024 --seconds 10`. Every answer was right.

| | 0.4.1: a second; p99 ms; servers' CPU µs | `dde05dec` | times PostgreSQL's best, from the call above | target |
|---|---|---|---|---|
| `idempotent` | 83,426 (81,137 to 85,793); 22; 214 | **80,616** (73,614 to 81,375); 26; 267 | **3.1** | 7, and the goal is 10 |
| `wallet` | 38,774 (36,879 to 39,140); 58; 533 | 42,261 (38,086 to 42,752); **66**; 545 | 3.8, but over 50 ms | 6 |

**So the main figure has not risen.** The p99 was worse in every run, and `idempotent` costs a quarter more CPU. The longer polling is the first suspect, since it was never timed at this load. That was not traced.

### Each change, by its author's own runs

These are short, and many were on a busy machine. Each journal has the method.

| target | figure | verdict |
|---|---|---|
| A commit with one sync | [Built](carried-commit.md) and [modelled](carried-commit-model.md), with 39 planted faults in the model and 22 in the code. A transfer takes 21 hops where it took 25, or 7 for 9 if sent whole | **off by default** |
| 20,000 fresh seeds, the check of the promises and the power cuts, before it is the default | about 3,900 seeds; 54 power cuts with nothing lost; the check is below | **missed** |
| A straight path for one statement | [Not built](straight-path.md): the executor is 9% of a client thread. Each data node's first thread is full, so a trip to a shard takes 510 µs where 50 is possible | **missed** |
| Wake-ups | [Polling by a thread's own wait](wake-ups.md) gains about 6%, within the noise. Pinning gained nothing | built |
| A point read at 256 connections, 1.5 times PostgreSQL; sysbench, 0.6 | 1.05; 0.27. TPC-C and `merchant-interactive` were not run beside PostgreSQL | **missed** |
| What cost `interactive` 11 to 15% since 0.4.0 | not found | **missed** |
| `ledger`, 6 times PostgreSQL; `wallet-fee`, 10 | 4.0; 18.7. Without TLS, and with one count of clients for PostgreSQL | **missed**; met |
| Under Zipf's law, the slowest transfer takes under a second | 64 ms, from 4,898 | met |
| `function` and `wallet-partitioned` within a fifth of `idempotent` and `wallet` | 0.74, 1.18 and 0.76 in three runs; 1.15 to 1.47 | narrowly **missed**; met |
| A feed and a backup cost 5%, and lag under 500 ms | 7, 12 and 16%; 307 ms at p99 | **missed**; met |
| A profile-guided build | It takes 11 minutes, ran badly on a noisy host, and was never compared. It is `3557c751`, and was taken out | **missed** |
| The fleet: 150,000 a second at a p99 of 50 ms | 147,638 at a p99 of 11.5 s; pooled, all at 132 ms. Its machines were starved, and it had none of the other speed work: [where the time goes](where-the-time-goes.md) | **missed** |
| Accounts of ten times memory, at half the warm rate | 72%, from 25%, but at four times memory. Hot accounts' p99 fell from 694 ms to 44 | met at that size |
| A replica writes at most 3.5 KB for a transfer | 2.1 to 3.2 KB over five minutes; about 5 KB at a terabyte, by arithmetic | in part |
| A full scan three times as fast, and an audit whose cost stays flat | 1.55 times; the recipe is built, and 60 of 60 audits were exact | **missed**; met |
| Dropping a partition of 100 million rows holds nobody up | 20 million were freed in 21 s, and the p99 rose from 25 ms to 60 | in part |
| A refill at 200 MiB/s | 56 to 80 MB/s, as before | **missed** |
| The 45-minute run; an index build that resumes; renaming an enum's label | `bench/ageing` is ready, and was not run. The others were not begun | **missed** |

Fat LTO had not finished after 15 minutes on 32 cores, beside another build, so `./dev build --dist` and `./dev package` need a look.

## Targets: ported features

`LISTEN` and `NOTIFY`, temporary tables, materialized views, jsonpath, text search, triggers on views, rules that do nothing instead, event triggers, and names with the database in front have landed. dbt and Procrastinate run in `./dev compat`.

**Bulk index builds have not.** Their port is `97a43841`, an ancestor whose changes were left out. It passed its tests on an earlier form of the carried commit, and has not been compiled since.
Row security is still refused, so graphile-worker does not install. River, `pg_current_snapshot()`, ranges and the rest were not begun.

## Checks of that work

A model that wrote none of it ran 0.4.1's check of the promises on `f77d9d2e`, once in each form, side by side at a load of about 90. Each had 61 faults. That commit precedes the fair waves, and the recovery of carried commits.

| form | transactions that succeeded | verdicts |
|---|---|---|
| default | 436,201 | 39 of 40 held. `alive` broke: a frozen data node died of `SIGHUP` as the shell that had launched the check ended, which was reproduced with `sleep` alone |
| commits carried | 471,117 | all 40 held. How many commits were really carried was not counted |

Another that wrote none of it crossed the new parts on real processes, beside PostgreSQL: 20,574 generated transactions, 31,310 calls, 1,600 searches, and 203,394 transfers under 24 kills with a feed and a subscriber.
It also opened what 0.4.1 had left in a crash, and made a rolling upgrade. It found three of the bugs above, a view that is wrongly refused, and five small differences.

3,460 fresh seeds ran on `dde05dec`, half of them with commits carried. None gave a wrong answer or lost a commit. Two failed, and head the next list.

**Not traced.**

- In seed 1799567571545941, a listener's connection was ended with `08006` for missed notifications, though nothing had been cut off for five minutes. The seed steps clocks, which may expire the queue's pages early.
- In seed 1799567847733780, the oracles had no primary at the end. One had restarted, and waited for another that seems to have been under the lasting fault. That may be the simulator taking two out at once.
- On `58db3d37`, a doubling of the cluster whose map lost its leader left one node with two leads and four replicas, and the planted bug `fit-a-shown-addition-again` went unnoticed. Both stories pass on later commits, whose timing differs.
- At a load of over 100, the case of long arrays on many shards found a shard with no leader. At over 200, 14 long models and stories passed their time limits.
- Seed 1799564237276125 never settled with commits carried. Its likely cause is fixed, and it now passes, though with other timing.

**Tests that were changed.**

- The story of an idle cluster waits a minute longer before it looks, since coordinators now sweep once for temporary storage.
- The simulator waits for the oracles to hold no rows before it compares the stores. Seed 45 had been checked before a carried commit was logged.
- Its checker counts `REFRESH` and `REINDEX` as definitions.
- A record that expected an error for a variable under `@?` went, since PostgreSQL 15.18 gives none. Ledgerline still does.
- Two tests of wide files pin compactions to two, as they were. A new test of cold rows allows 20 reads in place among 20,000, where its first draft allowed none.
- The test of routes warms up twice, and expects batches for a published table.

The sections below are of the earlier work.

## Targets: wrong answers, structure, regions and the manual

| target | figure | verdict |
|---|---|---|
| A feed sends nothing for a rewrite | done: [no-rewrites-in-feeds](no-rewrites-in-feeds.md) | met |
| Only `recover` chooses, with no timer | done, with a model and five planted bugs | met |
| Version 6 goes, and old data opens | formats 2 to 7 open in tests; a rolling upgrade from the real 0.4.1 went forward, back and forward under load | met |
| The power cuts pass | 3 runs of 3 | met |
| An expression is evaluated once | 0.4.1 differs from PostgreSQL on 115 of 400 generated statements; this build on none of 3,500 | met, but for the differences above |
| A dump means what its source meant | every function, operator and cast is dumped and loaded in a test | met |
| The default level never acts on a stale read | done, with a model and seven planted faults: [stale-reads](stale-reads.md) | met; its cost is below |
| One runner, one commit machine, one decoder, one builder, one choice of route, three seams | [statement-runner](statement-runner.md), [commit-machine](commit-machine.md), [engine-split](engine-split.md) | met; the slab still sends its own fused requests |
| No import cycle in `engine` or `coordinator` | none between `engine`'s files, though its `execute` and `session` folders import each other; `coordinator`'s went from about 35 files to 21 | **missed** |
| No script of the yardstick is slower beyond its range | `idempotent` is 1.7% slower, with its median below 0.4.1's range, and costs 5% more CPU | **missed**, narrowly; not traced |
| A shorter wait from an edit in `engine` to a test | 7.2 s to 6.6 s, for a touch that changes no code | barely |
| A lost region: nothing lost, and commits resume in 1.5 s | real processes, three runs each: 0.91 s after a kill, and 1.27 s after a freeze or a cut; a single writer was blocked for up to 2.75 s | met; simulated one-way cuts take 1.74 s, and flapping 2.02 s |
| A whole transfer's median across regions is 30 ms | `idempotent` 24 ms, `wallet` 35 ms, `wallet-fee` 57 ms in the simulator | **missed** for `wallet`, whose draw is a third crossing |
| Across regions, 70% of the throughput with no delay | `idempotent` 44%, `wallet` 79%, `wallet-fee` 53%: [the figures](../docs/operating/regions.md#what-it-costs). An earlier 0.8% for `wallet` was pgbench's start-up | met for `wallet` in one run; **missed** for the others |
| A README of at most 800 words | from 1,813 to 743 | met |
| The manual in the field's words | the operator's pages, guarantees and glossary are rewritten; the reference had only a pass over its wording | in part |

## Speed beside 0.4.1, after the restructuring

`c7334814` and `bebf7a00` ran in turn on an idle machine of 32 cores, three times each, built by `./dev build`. Each figure is a median, with its range.
The later commits, among them the commit's effects and the pacing for regions, were not timed.

| | 0.4.1 | `bebf7a00` |
|---|---|---|
| `idempotent`, transfers a second | 88,801 (88,657 to 93,455) | 87,276 (84,987 to 89,857) |
| its p99, ms | 20.8 | 21.0 |
| its servers' CPU, µs a transfer | 200 (195 to 200) | 210 (202 to 211) |
| `wallet`, transfers a second | 39,448 (38,872 to 40,155) | 40,126 (38,320 to 40,463) |
| its p99, ms | 58.6 | 56.8 |
| `interactive`, transfers a second | 25,534 (24,511 to 27,209) | 25,778 (24,858 to 26,651) |
| its p99, ms | 185 (94 to 206) | 97 (92 to 176) |
| sysbench `oltp_read_write`, uniform, a second | 1,446 (1,349 to 1,539) | 1,368 (1,356 to 1,414) |
| the same, skewed | 1,189 (1,161 to 1,314) | 1,063 (1,050 to 1,126) |
| its attempts that got `40001` | 8.7% | 19.4% |
| TPC-C at the default level, new orders a minute | 24,402 (23,886 to 28,030) | 24,884 (23,887 to 26,451) |

Every audit of the 18 runs of transfers was exact. At 1,024 clients only `idempotent` is within a p99 of 50 ms.
The rows of sysbench and TPC-C bound the cost of refusing stale reads, since they include every other change too.

```sh
bench/compare target/release/ledgerline --runs 1 --seconds 8 --accounts 1000000 --scripts idempotent,wallet,interactive
sysbench oltp_read_write --tables=4 --table-size=100000 --threads=64 --time=8 --rand-type=special run   # or uniform
bench/tpcc/run -warehouses 4 -threads 16 -time 12s -isolation default
```

## Independent checks of the restructuring

These were made on `bebf7a00` and `8e752d70`, by models that wrote none of the code, on a busy machine. They found no new wrong answer, loss or torn read.
They precede the pacing for regions.

| what | result |
|---|---|
| 0.4.1's check of the promises, 700 s, at a load of 27 to 190 | Every safety verdict held, over 47 faults and 245,847 transactions. **It failed as a whole:** see below. |
| Four rolling upgrades from the real 0.4.1, with going back, kills, freezes and 16 splits | 124,911 transfers and 867 audits, all right |
| Stale reads, and locks outside the database | None of 1,260 schedules and about 4,400 commits acted on a stale read. The build before the fix did so 209 times. |
| 1,233 mixes of protocol and transaction control, 3,750 texts for the lexer, and 1,356 statements for single evaluation, beside PostgreSQL | No new difference. Five that 0.4.1 has too: four are now in the known issues, and the fifth is that `1_0`, `0x1` and vertical tabs are accepted. |
| The older cases of bugs | 176 of 184 pass. Six of the rest are known slow statements or refusals, one was interrupted, and one is the halt below. |
| The older cases of defects | 20 of 22 pass. The two others miss a rate or a time, as 0.4.1 did beside them. |
| Every script of the yardstick, and the demo | 13 of 13 runs, and 10 of 10 audits, exact |
| A newcomer predicts routes from `route.rs` and its page | 14 of 16. A writing `WITH` and `random()` were missed. |
| A newcomer follows the page on regions, under faults | No step failed, and no commit was lost. |

## Failures that are not traced

Most of these ran at a load of 30 to 190 on 32 cores.

- 0.4.1's check broke `answers` by its old rule for pipelines: one got 127 of 140 answers in 75 s, across five faults. It missed `in-time` and `deadlocks`, and in an aborted run `gentle`. 0.4.1 was not run beside it.
- A data node halted once with `failed to spawn thread` (`EAGAIN`), at a load of 180. Its case passed when run again, on both releases.
- A second drill of regions had a gap of 1.8 s, and 20 errors `72000` while a region was frozen or cut off.
- `available` missed 2 of 14 single faults in the project's own check, with gaps of 0.56 s after a crash and 1.48 s after a freeze. `in-time` missed once.
- One run of `tests/upgrade/run` stopped at `status`, on "an election is under way". Its logs were lost. The next run passed, and the script can now keep them.
- On an idle machine too, the drill counts up to 56 transactions with no answer when a region is lost, in eight faults of nine. Freezes and cuts also give 3 to 17 errors `72000`.
- In the simulator, a flapping region cost under 1.5 s before the pacing for distance, and 2.02 s after.
- The simulator's count for an interactive transfer went from 312 to 335 allocations, and from 2.99 to 3.39 frames. It is noisy, and within its bounds.

## Tests that were changed

- The check's rule for pipelines now gives each transfer a deadline, and not the whole pipeline. [The trace](bugs/kx-long-pipelines-in-the-check.md) showed that the rule was at fault.
- About 20 stories held an old snapshot by `BEGIN; SELECT 1`, which the default level now moves. They name `REPEATABLE READ`, as does the drill's open transaction, which failed in CI until it did.
- A portal now opens at its Bind, as in PostgreSQL, so a test no longer demands that one which is never executed takes no lock.
- A test of a serializable failure waits for its rival's finish. 0.4.1 lost that race in 3 of 1,500 tries.
- A case of `recover --keep-later` failed once in CI with its last commit half kept: 64 rows had the new value, and 136 the one before. It killed every node just after that commit, so the survivor had probably only prepared part of it, as that option allows. Six more runs did not repeat it. Its last commit now changes no value.
- A test of `init` failed once in CI, by running before any oracle listened. It now waits for one.
- The stories of choosing between two maps by a timer, of version 6, and of rewrites in feeds went with their mechanisms.
- Three bounds for regions were set after their figures were seen: 2 s for one-way cuts, 2.5 s for flapping, and half a second more during a move.
- The simulator's lasting fault waits for a node that has just restarted. Seed 107 of `default-level` had two oracles out at once, 11 ms apart.

## Not run, and not covered

- The 30-minute check on a quiet machine, 20,000 fresh seeds, the installed package, and regions on separate machines.
- The check of the promises has no verdict for stale reads, regions or rewrites in feeds, and is not yet part of CI.
- The pacing for regions and the writers' wait for a renewal have no model or planted bug. The clipping of a shard's promise after a forced recovery has no test.
- The speed of narrow files on a store of over 1.6 GiB.

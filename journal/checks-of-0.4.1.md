# What was checked of 0.4.1

## Unreleased work

It is kept as 7c580330, which 48c427b7 merges without its changes. Taken from it: deadlock reports, pull-up, `ANALYZE`, `NOT EXISTS`, repair, commands with no leader, version 7,
tombstones' space, needless `40001`s, and the pacing of refills. Not taken: the balancer's sizes, and the router's hint.

## Cost

Transfers a second on 32 idle cores, run alternately. The first three rows are by `bench/compare --runs 1 --seconds 8 --accounts 1000000`, with 1,024 clients.
The rest are by `bench/feed --style idempotent --seconds 8 --clients 2048`.

| workload | 0.4.0 | 65826a2a | medians |
|---|---|---|---|
| idempotent | 97,143; 93,687; 94,241 | 96,479; 94,101; 93,646 | the same |
| wallet | 41,234; 42,314; 41,211 | 43,421; 42,118; 41,563 | the same |
| interactive | 30,832; 30,897; 28,679 | 27,920; 27,294; 26,263 | **11% fewer** |
| with no reader | 128,629; 129,464; 124,572 | 131,921; 125,278; 120,736 | the same |
| with a feed and a following backup | 121,147; 123,255; 119,594 | 108,014; 109,718; 105,789 | **11% fewer** |
| p99 of that feed's lag, in ms | 297; 311; 301 | 1,860; 2,261; 1,802 | **six times as long** |

The first three were timed again at bd428135, by the same method, on a noisier host. A few lines about casts and aggregates have changed since.

| workload | 0.4.0 | bd428135 | medians |
|---|---|---|---|
| idempotent | 95,097; 78,980; 86,768 | 76,599; 81,215; 88,228 | 6% fewer, within 0.4.0's range |
| wallet | 40,665; 38,427; 40,630 | 36,891; 38,522; 39,107 | 5% fewer, within 0.4.0's range |
| interactive | 27,730; 25,237; 28,130 | 22,522; 23,438; 24,529 | **15% fewer** |

Which fixes slowed `interactive` was not traced. One connection's pipeline into a published table is [30 times slower](change-log.md#what-it-costs). On 1 GiB, `53100` comes at 246,000 rows, against 352,000.

## The last checks

A checker who wrote none of the fixes ran each once, on bd428135. After that the product changed only in two functions: `read_time`, for constants, and `fold`, to shorten it.

| check | result |
|---|---|
| the promises for 30 minutes, with followers, seed 595194, at a load that fell from 125 to 12 | 137 faults and 894,198 transactions that succeeded. Every verdict of safety held, and 42 in all. **`answers` was [broken](bugs/kx-long-pipelines-in-the-check.md)** 684 times in 1,244,535. All 200 that were listed are long pipelines: 172 in the first two minutes, and some as late as the twenty-first. `causes`, `in-time`, `deadlocks` and `cancels` were missed, only in the first two minutes |
| the promises for 8 minutes, with 64 data nodes, 8 coordinators and 10 million accounts, seed 428338 | 48 faults and 208,727 transactions that succeeded. All 20 verdicts that it tries held |
| power cuts, seed 110876, at a load of 125 | **Failed in round 11 of 20**, by [an open bug that 0.4.0 has too](bugs/healthy-while-a-copy-is-empty.md). Five first starts and ten rounds lost nothing |
| a rolling upgrade from the real 0.4.0, back and forward again, with a feed, a following backup and crashes | Passed, with 30,317 commits and 61 exact audits |
| the testers' 305 cases of 0.4.0, at a load of 60 to 125 | 303 passed. One has the old command of a manual page, and the project's copy of it has the new one. **`the_plans_of_short_statements_stay_within_memory` ran out of time**, with no node over its memory. Whether load explains that is not known |
| 6,010 fresh seeds of the simulator, run by a developer, where 50,000 were wanted | **Two failed.** In 1799532986560844, a feed's client got `57P03` while its coordinator was cut off. That is documented for a login, so the check may be at fault. In 1799533587927273, a data node restarted 0.17 s after another node and an oracle were cut off for good, and its shards waited. That looks like [a known wait](bugs/waits-of-membership.md). Neither was traced further |

The newest testers all found bugs, and those who tried the newest fixes found that most had brought one. Those were mended, undone or listed. So the known issues are a sample.

## Earlier checks

| check | on | result |
|---|---|---|
| the promises, at a load of 50 to 230 | cc3a2ffd, f4f84b0a, and three times on 65826a2a | Every verdict of safety held. **`answers` was [broken each time](bugs/kx-long-pipelines-in-the-check.md)**, and `recovers` once. With seed 162147, a `CREATE INDEX` twice got no answer in 75 s |
| the promises, with followers, seed 162147, 330 s, at a load of 6 to 20 | ce875313 | 28 faults and 231,451 commits. 46 verdicts held, `answers` among them. **`refusals` was broken**: one of a crowd's 26 refusals was timed at 1.9987 s, where 2 s is promised. That is not traced |
| a tester's record of 45,774 commits under 65 faults | 65826a2a | It matched a serial replay on PostgreSQL, as did a feed's copy |
| pipelines with no fault, and with overlapping ones, 600 s each | f4f84b0a | held |
| the searches, for about an hour each | builds shortly before 65826a2a | Feeds and routines were clean. Dumps differed at seed 450, and writes found three bugs. Those are mended |
| the simulator | likewise | about 9,850 fresh seeds, and not the 50,000 that were wanted |
| the testers' 305 cases of 0.4.0, on a busy machine | 1f48cfee | 301 passed. Two lacked Debezium's jars, and one had the old command of a manual page: set up rightly, those passed. **`the_plans_of_short_statements_stay_within_memory` ran out of time**, as 0.4.0 did beside it |
| a rolling upgrade from the real 0.4.0, back and forward again, with a feed, a following backup and crashes | ce875313 | passed |
| power cuts, 8 rounds | ce875313 | 66 disks were cut, and nothing acknowledged was lost |
| the 242 tests of real processes, nine times, at a load of 40 to 190 | 1f48cfee | Eight runs passed. In one, both runs of the SQL scripts overran their limit of 300 s, at a lower priority than a whole gate beside them. They otherwise took 104 to 191 s |

No record of clients is held against most promises about operators' commands, security and limits. Only other tests cover those.

## What is owed

- No new tester has run 888b2515, 38bb3df4, bf600857, 472ded61, a69cb149, 5c24afe1, f077ac90, 81c4f52f or 30d3f29d. In one tester's overloaded run, a split under heavy writes had not ended in 30 s.
- Not modelled: raising a procedure's transaction to the default level, and moving a slot with a commit.
- [Tests of the simulator that had given way](shuffled-stories.md) are restored, but for two narrow cases there.
- f3505e95 narrows the search of dumps over a difference that the manual lacks, and c682b0a2 changed what five of its seeds draw.
- 7812a064 stops a story from spinning. A second reader found it as strict.
- The search of migrations under feeds draws no unique index after a write for a copy that omits `USING`, since that bug is open.
- ed8eee62 lets the simulated copy take the null at which a rewrite parks a unique value. A second reader found it as strict in all else.
- No new tester has run 9be9109c, 0ddfb75b, f0f3606f, 3015b290 or a5646d90.
- 2025cfc3 changes the protocol of sequences with a proof and planted bugs, and no model. The model of setting copies aside was extended after its code, and lacks the other holders.
- These open bugs have no expected failure: four rows of [a domain's details](bugs/calls-that-miss-a-domains-details.md), most of what remains of [a lost history](bugs/recover-erases-a-lost-historys-commits.md#what-remains), [a repeated restore](bugs/small-disks-still-fill.md), and what remains of [a handover's gap](bugs/handover-beside-a-slow-oracle-skips-a-number.md#what-remains).
- The first quarter of the SQL scripts failed once on the branch of 8fa7f106, at a high load, and its message was lost. It is not traced: 23 further runs passed, as have the gate's.
- A tester's run of the promises on ee3c0980, with seed 381492 at a load of 70, broke `answers`: 16 pipelines took 32 to 75 s. It was not repeated on a quiet machine.

## Leads

Each was seen by a tester, and not followed.

- An upsert through a view gets `55000` on a row that the view hides, where PostgreSQL succeeds.
- A procedure that moved 5,000 wide rows between partitions had not ended in 60 s, under load.
- One subscriber stopped with "integer out of range" after a rewrite, perhaps since a parked value overflowed a generated column. It followed 0.4.0.
- An unquoted `SET app.password = word` shows in the views and in the slow log.

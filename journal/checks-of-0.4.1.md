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

Which fixes cost `interactive` its tenth was not traced. One connection's pipeline into a published table is [30 times slower](change-log.md#what-it-costs). On 1 GiB, `53100` comes at 246,000 rows, against 352,000.

## Checks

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
- Since ce875313 the check of the promises, the power cuts and the timing have not been repeated. The rolling upgrade last passed on 67c68c54. The early refusal above is [mended](bugs/crowd-refused-a-sweep-early.md).
- No tester has reported on d59af9f1, cbe7d949, 67c68c54 or 2256cf62. b8982d18 changed an older test, with no second reader.
- Each open bug whose file says that it has no test yet needs an expected failure. So do the limits of [setting copies aside](bugs/recover-erases-a-lost-historys-commits.md).

# What was checked of 0.4.1

## Unreleased work

It is kept as 7c580330, which 48c427b7 merges without its changes. Taken from it: deadlock reports, pull-up, `ANALYZE`, `NOT EXISTS`, repair, commands with no leader, and version 7.
Not taken: tombstones' space, the balancer's sizes, needless `40001`s, the pacing of refills, and the router's hint.

## Cost

Transfers a second by `bench/compare`: a million accounts, 1,024 clients, 8 s, 32 cores, run alternately. The host was noisy and the ranges overlap, so a slowdown is neither shown nor ruled out.

| workload | 0.4.0 | dcd3616d |
|---|---|---|
| idempotent | 52,200; 44,121; 60,719 | 29,874; 50,537; 71,914 |
| interactive | 19,955; 19,112; 11,577 | 6,855; 14,289; 20,637 |
| wallet | 36,829; 20,767; 29,178 | 17,592; 14,767; 33,156 |
| seconds of waiting for the host's processors | 44; 104; 69 | 151; 101; 17 |

A 64-deep pipeline into a published table is 12 times slower in a debug build. The manual's figure for feeds is still that of 0.4.0. On 1 GiB, `53100` comes at 246,000 rows, against 352,000.

## Checks

- The promises were checked once, on cc3a2ffd, which lacks the fixes of recovery: seed 336596, 53 faults, 319,832 transactions, load over 50. **`answers` was broken**, by 15 pipelines that took 30 to 73 s, and **`in-time` was missed**. Neither is traced. The rest held.
- A rolling upgrade from the real 0.4.0, with a feed, a following backup and two crashes, passed near 94d3cad7. It was not repeated.
- Of 1,096 seeds, 5044 failed. The stories of proxies and of nodes that join failed at some commits on the way, untraced.
- A tester's case of consumers that come back to a filling disk times out, since published rows are stored twice. It passes with half the batches.
- Not run: hour-long searches (feeds had 55 minutes), 50,000 seeds, ten runs of the tests of real processes, and power cuts.
- Not modelled: the changes to locks, the oracle's gaps, and the cut of a fork.
- No new tester tried e0fae436, 11cf04c1, 2e41a80b, or the fixes of G10, H1, H2, H4 and H8. The lead did not read e0fae436, 11cf04c1, a0e35e85 or 2e41a80b.
- Promise 16 has one more exception than it had. Several open bugs have no failing case: M9, those of demotion, disks and recovery, `57P01` after a stall, and feeds before finalizing.

## Tests that were weakened

A second reader judged these looser, and none is restored: `refreshes` at the default level, the probe in 06bece11, 2be44574 slightly, and the older da9cab3e, e812be80, d9625e70, 4fd1b418 and 879d901c.
2a03ade3 still spares one role while a member is demoted. f3505e95 narrows the search of dumps over a difference that the manual lacks.

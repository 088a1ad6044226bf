# The release is optimised as one program

## The problem

Joins, indexes, locks and transactional definitions were to cost the transfer at most 5%. They cost more. The profile had no one
culprit: a statement passes through more layers, in more crates, and each took a few tenths of a percent.

## What was tried

One 32-core machine, 10 data nodes and 7 coordinators, 4 million accounts, runs of 6 or 7 s. The builds took turns. The host was busy
during the first turn.

| transfers a second | pipelined, 1,280 clients | interactive, 840 clients |
|---|---|---|
| before that work (`0a93fbe`) | 68,486, 90,978, 88,961 | 32,641, 35,230, 36,520 |
| after it (`d3666f3`), with thin link-time optimisation | 77,918, 81,261, 82,431 | 31,372, 32,483, 33,357 |
| a few commits earlier, with fat optimisation and one unit of code | 81,301, 89,651, 89,513 | 30,412, 34,700, 32,892 |

Caching two variables and sparing each prepare a set of futures, which the last two rows have, won back little or nothing.

## Chosen at first: fat

It gives back the pipelined rate. It does not remove the new work: the older code would have gained from it too. The interactive rate stays
about 7% lower, since every statement there takes the general path. The price is the build: six and a half minutes on a busy machine where
thin takes under two, most of it on one core. Tests and the simulator do not pay it. For a quick release build, set `CARGO_PROFILE_RELEASE_LTO=thin`.

Thin optimisation with one unit of code was not tried. Next to try for the interactive rate: a short path for a write to one named key.

## Chosen now: thin, and guided by a profile

By 0.5.0 the fat build had not ended after 15 minutes, so no package could be made. I did not look for the function that holds it up: all of a fat build's work is on one core, and the program has more than doubled.

`./dev build --dist` now builds an instrumented program, trains it with `packaging/train`, and builds again with the counts. The training has queries, bulk writes, pgbench's own scripts in all three protocols, every style of transfer and a change feed.
On 32 cores, `./dev package` takes 10 minutes after RocksDB, of which the second build is 4.

These are three turns of 2.5 s each on 32 idle cores, with TLS, a million accounts and carried commits. All three builds are of one commit.

| | `idempotent`, 2,040 clients: thousands a second | servers, µs each | `guarded`, 252 with 16 to a pipeline | servers, µs each | all nodes' memory, MB |
|---|---|---|---|---|---|
| thin | 114, 120, 121 | 177, 167, 166 | 199, 200, 202 | 110, 108, 108 | 1,590 |
| thin, with huge pages for the heap (`thp:always`) | 117, 124, 127 | 177, 158, 158 | 190, 191, 204 | 112, 113, 106 | 2,510 |
| **thin, with the profile** | **129, 138, 139** | 149, 137, 138 | **220, 228, 229** | 97, 94, 93 | 1,650 |

So the profile gives 14% of the rate, and saves 13 to 17% of the CPU. Both loads are in the training. TPC-C is not, and rose from 30,583 to 36,005 new orders a minute, in one run of 6 s each with 4 warehouses.

A profile kept in the repository would give `./dev build` the same gain, with no second build. It would be 1.7 MB compressed, and would go stale with every change, so it is not kept.

**Huge pages are not kept.** They gain 3 to 5% on one load and nothing on the other, for 130 MB more in each process, which a small node cannot spare.

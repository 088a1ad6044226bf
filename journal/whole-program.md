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

## Chosen: fat

It gives back the pipelined rate. It does not remove the new work: the older code would have gained from it too. The interactive rate stays
about 7% lower, since every statement there takes the general path. The price is the build: six and a half minutes on a busy machine where
thin takes under two, most of it on one core. Tests and the simulator do not pay it. For a quick release build, set `CARGO_PROFILE_RELEASE_LTO=thin`.

Thin optimisation with one unit of code was not tried. Next to try for the interactive rate: a short path for a write to one named key.

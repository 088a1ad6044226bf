# AX. Noise in the requests could set off a run of moves around a fat shard

Status: mended

**How it showed.** The balancer's random test of stillness failed in 11 of 40,000 cases, and so in about one run in fifteen. A cluster that had settled made more moves than it has nodes, with no change in its load.

**Cause.** A fat shard holds one value with a great many rows, and often has few requests. So it looked the ideal shard with which to even out a little work, and was copied to a new leader
whatever its size. That node then had to shed many thin shards, and the old holder to take them. A fat shard was also cut in two on the guess that each half had half of its data, with the same result.

**Fix.** A shard is fat if it has more data than the median density accounts for, by more than the tolerance. It gets a new holder only for the sake of the data, and only whole. If a part
of it is wanted, it is first split in place and measured. Its lead still passes freely among its holders (`placement/src/balancer/level.rs`).

Far more rarely a crumb was cut from a shard whose hot row went unnoticed, since hotter rows had raised the mean, and the row went with the crumb. A shard's work is now judged against the median too.

**Test.** `noise_sends_no_fat_shard_to_a_node_that_must_then_shed_many_thin_ones` holds five of the cases that failed, and `noise_cuts_no_crumb_from_a_shard_whose_hot_row_hotter_ones_hide` one more.
The random test is as it was, and passed over 100,000 cases. Of 85,000 more, one failed, so a run of it fails about once in 700.
There a crumb happened to carry off a row too mild to be noticed, and five nodes took six steps, not five, to be even again.

**Cost.** Parting a fat shard takes one more wave.

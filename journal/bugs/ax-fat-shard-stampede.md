# AX. Noise in the requests could set off a run of moves around a fat shard

Status: mended

**How it showed.** The balancer's random test of stillness failed in 11 of 40,000 cases, and so in about one run in fifteen. A cluster that had settled made more moves than it has nodes, with no change in its load.

**Cause.** A fat shard holds one value with a great many rows, and often has few requests. So it looked the ideal shard with which to even out a little work, and was copied to a new leader
whatever its size. That node then had to shed many thin shards, and the old holder to take them. A fat shard was also cut in two on the guess that each half had half of its data, with the same result.

**Fix.** A shard is fat if it has more data than the median density accounts for, by more than the tolerance. It gets a new holder only for the sake of the data, and only whole. If a part
of it is wanted, it is first split in place and measured. Its lead still passes freely among its holders (`placement/src/balancer/level.rs`).

Far more rarely a crumb was cut from a shard whose hot row went unnoticed, since hotter rows had raised the mean, and the row went with the crumb. A shard's work is now judged against the median too.

**Test.** `noise_sends_no_fat_shard_to_a_node_that_must_then_shed_many_thin_ones` holds five of the cases that failed, and `noise_cuts_no_crumb_from_a_shard_whose_hot_row_hotter_ones_hide` one more.

**The random test's bound was also wrong.** It allowed one step for each node, and still failed in some 6 to 10 cases of a million. Each of the 17 that were looked at ended more even than it began.
One step does not always do for a node that noise tips over the edge: a hot row must first be found, by up to five splits in place, and a node that was stuck far from its share may at last be rid of a lump.
The balancer remembers nothing, so some load always lies at such an edge. To ignore small changes instead would let nodes rest further than 12% from their shares.

So with hot rows and fat values that test now also allows those splits, and one more step for each 12% of a share that is gained in evenness. That is looser: of ten random cases in which the balancer as it was
before this fix broke the old bound, seven break the new. The six fixed cases, and the random test without large lumps, keep the old one. `a_lump_may_take_several_steps_to_find_or_to_pass_on` holds three that need the new.
To make up for that, the test draws twice as many cases, and `as_a_rule_noise_costs_no_more_than_a_step_for_each_node` holds 256 more, always the same, to the old bound.

**Cost.** Parting a fat shard takes one more wave.

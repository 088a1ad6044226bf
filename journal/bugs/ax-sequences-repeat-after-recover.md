# AX. After `recover` from a stale copy, sequences gave numbers again

Status: mended

**How it showed.** One copy of a shard was down while numbers were drawn, and then the other two were lost. `nextval` repeated those numbers, whose rows
other shards still had.

**Cause.** A sequence's position is a row, and went back with its shard. Only [the counter of OIDs](a7-oids-repeat-after-recover.md) made up for that.

**Fix.** A sequence leaps once for each time that its shard has gone on from a last copy, and its row counts the leaps that it includes
(`shard/src/verbs/advance.rs`). A leap is 2^24 numbers, or an eighth of those that are left if that is fewer, so it never exhausts a sequence. One with no row
may have lost it, and leaps too. So once a cluster has been recovered, a new or restarted sequence is given its row at once, and begins where it should.

**Test.** `lost_definitions::no_sequence_repeats_a_number_that_its_last_copy_had_missed_and_new_ones_skip_none`, with the planted bug `salvage-without-counting`.

**Cost.** Nobody can tell that a last copy missed nothing, so one that was up to date skips as many. A copy that missed more draws than a leap still repeats
some. A sequence's row has a third column once it has leapt, and its answer has one field fewer.

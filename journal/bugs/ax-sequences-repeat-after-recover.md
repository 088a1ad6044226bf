# AX. After `recover` from a stale copy, sequences gave numbers again

Status: mended

**How it showed.** One copy of a shard was down while numbers were drawn, and then the other two were lost. `nextval` repeated those numbers, whose rows
other shards still had.

**Cause.** A sequence's position is a row, and went back with its shard. Only [the counter of OIDs](a7-oids-repeat-after-recover.md) made up for that.

**Fix.** A sequence leaps once for each time that its shard has gone on from a last copy, and its row counts the leaps that it includes
(`shard/src/verbs/advance.rs`). A leap is 2^24 numbers, or an eighth of those that are left if that is fewer, so it never exhausts a sequence. One with no row
may have lost it, and leaps too. So once a cluster has been recovered, a new or restarted sequence is given its row at once, and begins where it should.

A copy may also be older than an earlier recovery. It would then leap to just where the sequence had leapt that time, and repeat every number since, OIDs among them. Such a copy
names members that were given up then, so it leaps once more for each member beyond two that is gone (`node/src/admin/recover.rs`).

**Test.** `lost_definitions::no_sequence_repeats_a_number_that_its_last_copy_had_missed_and_new_ones_skip_none`, with the planted bug `salvage-without-counting`;
`last_copy::a_copy_from_before_an_earlier_recovery_repeats_no_number_that_was_given_after_it`, with `leap-once-for-all-losses`.

**Cost.** Nobody can tell that a last copy missed nothing, so one that was up to date [skips as many](ax-what-a-needless-leap-costs.md). A copy that missed more draws than a leap [still repeats some](ax-sequence-that-outran-its-leap.md), and no leap can prevent that: the copy is the same whether it missed one draw or every number that was left, so only to exhaust the sequence would be safe. A much longer
leap for `bigint` would be as bad for the many `integer` columns that take their defaults from one. A sequence's row has a third column once it has leapt, and its answer has one field fewer.

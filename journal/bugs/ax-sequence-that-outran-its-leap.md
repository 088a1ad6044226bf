# AX. A sequence repeats numbers after `recover`, if the last copy had missed more than it leaps

Status: mended

**How it showed.** While one node was down, a sequence was drawn from or set past the point to which it would leap. The other two copies were lost, and after `recover` it gave those numbers again.

**Cause.** The last copy is the same whether it missed one draw, a `setval`, or every number that was left.
An earlier recovery's leap is such a miss too, unless [a term shows it](ax-same-copy-twice.md). By reading, none does if the oracles have lost their note of the shard's commits, or had yet to make it.
And a copy from before a split leaps for its own missed recoveries or for its heir's, whichever are more, where it may have missed first the one and then the other. OIDs can then repeat as well.
Only the survivor knows the first count, and only the command the second. Their sum would need a new field in the order, and so a new protocol.

**What was tried.** [The sequence leaps](ax-sequences-repeat-after-recover.md) by 2^24 numbers, or an eighth of those that are left. Only to exhaust it would be safe in every case, and that would stop
every insert that takes a default from it, after each recovery, though nearly all miss nothing. A much longer leap for `bigint` would do the same to the many `integer` columns that draw from one.

**Fix.** The oracle logs each sequence's latest row before a number is given, and a last copy goes on from that. Only if the oracle has lost the row too is the leap all that guards it. See [recovery to one moment](../recovery-to-one-moment.md).

**Test.** `whole_books::a_sequence_goes_on_past_any_draws_and_any_setval_that_the_last_copy_missed`, and `cold_copies::a_copy_that_missed_its_own_recovery_and_then_an_heirs_gives_no_number_twice`.

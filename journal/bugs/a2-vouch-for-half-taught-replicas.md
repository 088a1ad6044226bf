# A2. A truthful `vouch` turned 40,008 rows into 8

Status: mended

**How it showed.** A shard was moving back to two nodes that had left it when the power failed, and one machine stayed off. After `vouch`,
the two newcomers elected each other, and the whole copies were erased.

**Cause.** A learner that is taught the log from its start finds itself a voter of the first configuration. Its disk is not old, so the
operator's word was true; but it had discarded all that it once acknowledged. `vouch` ended the restart rule altogether, answers and all.

**Fix.** The word now excuses only the members that are silent. Voters that answer still set the floor, and drop out of it a second after they
stop answering. A repeated word changes nothing. The word is refused unless the replica's own log, or that of a voter that answers, reaches
the latest roster that anyone has been told of, which is past any point at which the replica was discarded (`replica/src/group/restart.rs`).
`status` and `recover` count such a replica as no whole copy.

**Test.** `moves::a_true_word_for_replicas_that_are_half_taught_again_loses_nothing` and
`moves::a_word_for_half_taught_replicas_is_refused_while_every_whole_copy_is_silent` in `replica`. The planted bug is `vouch-for-a-half-taught-replica`,
which the simulator's fault `blackout` catches.

**Cost.** If the member with the best log dies just after answering, a vouched replica waits up to 2 s more.

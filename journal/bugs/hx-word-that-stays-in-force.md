# A `vouch` that could not be used stayed in force

Status: mended

**Found by** a tester of 0.4.0, by reading.

**How it showed.** An oracle was vouched for while both others were down, one of them demoted. Long afterwards the demoted one returned, and was reinstated with nothing on [the register](../reinstatement.md). An old disk could then have lost their commits.

**Cause.** Only a leader, or another configuration, ended the word.

**Fix.** It lapses once too few members have answered for 50 ticks, counting the demoted. The model `members` shows that this is needed (`AnUnusedWordLapses`). It takes the word to be true until then, and for good once a leader is elected on it.

**Test.** `reinstatements::a_word_that_was_given_while_the_demoted_was_down_does_not_reinstate_it_later`, with a planted bug.

**Cost.** An operator who vouched too early must do so again, if the register is still out of reach.

# `recover` said too little, too late

Status: mended

**Who found it.** The manual admitted it.

**How it showed.** The time to which the cluster would go back came only after the lost nodes were shut out. A killed run left a file with no mark of its end, and the next said only that there was nothing to recover.

**Cause.** A replica with no leader applies none of its log, so the survivor could not say what it had resolved. The file was written in place.

**Fix.** A data node reads that from its logs as it starts, and the first question gives the time. The second gives the number of changes. The file gets its name only once it is complete, ends with a mark, and says of each change whether its transaction is there whole. A later run says what the last recovery discarded, and where that is.

**Test.** `reckoning::the_moment_is_told_before_any_node_is_given_up_and_can_be_asked_for_afterwards`. On real processes, `recover_says_what_it_discards_before_and_after`.

**Cost.** The export comes before the second question. A program that reads the file must pass over its last line.

# A second `recover` gave another time for the same cut

Status: mended

**How it showed.** Run again, `recover` named the file of discarded commits, with a time that was not the one in that file. No release had it.

**Found by.** A case of recovery, in two runs of five on a busy machine.

**Cause.** Each run works out a cautious calendar from what the oracles know then, and a recovery changes that.

**Fix.** The time is read from the file. The calendar is used only if the file is gone.

**Test.** `recovery::recover_says_what_it_discards_before_and_after`.

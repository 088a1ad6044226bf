# B25. A row that was rolled back became visible when a handover repeated a ROLLBACK TO

Status: mended

**How it showed.** A leader handed over in the middle of a rollback to a savepoint. Another transaction had meanwhile
spilled one of the released rows, and then rolled back. Its row became visible for good.

**Cause.** Notes are struck only once a whole batch has been acted on. The successor acted again on a note that said
that the transaction was the row's writer, and took the row back without seeing who had it now. It recorded the other's
uncommitted version as the one that it replaced.

**Fix.** A rewind writes nothing for a row that the transaction neither holds nor has spilled. An older note has
released that already.

**Test.** `rewinds::a_rewind_that_is_done_again_brings_back_no_row_that_another_has_rolled_back`.

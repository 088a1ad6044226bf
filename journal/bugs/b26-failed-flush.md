# B26. A transaction did not see its own update, after a flush of its buffer had failed

Status: mended

**How it showed.** A read showed the balance from before the transaction's own `UPDATE`.

**Cause.** Buffered rows were forgotten before they were sent. A flush that failed while a guess was open was taken for a lost guess, and
the statement was run again without them.

**Fix.** The buffer and guesses are removed ([B3](b3-guessed-snapshots.md), [B4](b4-buffered-row-of-a-lost-lock.md)). Besides, no statement
starts in a transaction whose last write ended midway.

**Test.** `locked_rows::a_lost_lock_hides_no_update_from_its_own_transaction`.

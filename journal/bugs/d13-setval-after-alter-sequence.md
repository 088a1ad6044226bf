# D13. A rolled-back ALTER SEQUENCE kept its `setval`

Status: mended

**How it showed.** The sequence stayed set back, and repeated numbers.

**Cause.** The altered definition shared its counter with the committed one.

**Fix.** That of C8: every ALTER SEQUENCE that sets an option gives the sequence a new counter, which a rollback discards.

**Test.** `tests/sql/postgres/altered_sequences.slt`.

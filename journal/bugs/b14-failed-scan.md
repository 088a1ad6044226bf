# B14. SERIALIZABLE committed a write skew, since a scan that failed was not noted

Status: mended

**How it showed.** A transaction learned from an error that a row was no number, rolled back to a savepoint, and wrote a
complaint. Another saw no complaint and mended the row. Both committed.

**Cause.** A span was noted as read only once its page had come back.

**Fix.** A page that fails notes all of the span that it was asked for.

**Test.** `serializable::what_was_learned_under_a_savepoint_counts_as_read_after_the_rollback`.

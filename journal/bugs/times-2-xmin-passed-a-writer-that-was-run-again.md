# times-2. `pg_snapshot_xmin` passed a writer that was run again with the same number

Status: mended

**Found by.** A tester of the fix for [users-1](users-1-xmin-passed-open-writers.md).

**How it showed.** A reader noted a sequence's last value, waited for `xmin`, and read up to that value. A row with that value committed afterwards.

**Cause.** The writer was run again unseen, with a later start and its first run's number. Its coordinator forgot the draw at the end of the batch, which left only the later start at the shards.

**Fix.** The coordinator remembers the draw until the transaction block ends. This relies on that coordinator's answer, so one that is cut off from the reader's is still passed over.

**Cost.** An open transaction that has only drawn a number holds `xmin` back too.

**Test.** `xmin_waits_for_a_writer_that_is_run_again_unseen_with_the_same_number` in `tests/known-bugs/cases/transaction_ids.py`.

# AX. Ever after a `recover`, a serial column that was added to a table gave its numbers twice

Status: mended

**How it showed.** `ADD COLUMN id bigserial` numbered three rows 1 to 3, and the next two rows got 1 and 2.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** Once a cluster has been recovered, [each new counter is stored at its origin](ax-sequences-repeat-after-recover.md). That was done after the table had been rewritten, and so undid the rewrite's draws.

**Fix.** It is done before the work, and for a counter that takes over from another, as soon as its origin is known (`sql/src/execute/define`).

**Test.** `last_copy::a_serial_column_that_is_added_long_after_a_recovery_repeats_no_number` in `node`.

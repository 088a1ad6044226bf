# CX. A dump had a truncated table's old rows, and the restarted counter of a sequence that no table owned

Status: mended

**How it showed.** By reading [the fix for owned sequences](cx-dump-with-a-restarted-sequence.md). A column had `DEFAULT nextval('s')`.
After a dump had taken its snapshot, the table was truncated or dropped, and `s` was restarted. The dump had the old rows and the
new counter, so the restored database would repeat their numbers.

**Cause.** Only the sequence's owner was asked whether its rows had gone.

**Fix.** So is every table whose definition names the sequence.

A `setval` that goes back is another matter, and no bug. It belongs to no transaction and is seen at once by every snapshot, as in
PostgreSQL, whose dump likewise has the old rows and the lower counter after `DELETE` and `setval`. After `TRUNCATE` and `setval`,
PostgreSQL's dump has none of its snapshot's rows. [history.md](../../docs/developing/history.md) says what a dump gives.

**Test.** `dumps::a_sequence_that_no_table_owns_is_also_shown_past_the_rows_that_it_numbered` in `crates/sim/tests/waits`.

# EX. Small cursors, and the definitions that savepoints keep, ran a coordinator out of memory

Status: mended

**How it showed.** 300 sessions declared cursors `WITH HOLD` of 15 KB each, and their coordinator passed 2 GiB in seconds. So would one
transaction that set a savepoint before each change to a large table's definition.

**Cause.** Rows that take under 64 KiB are not counted, and the watch on the process lets every small statement through. A savepoint
was counted without the definitions that it can go back to.

**Fix.** Each cursor or named portal that is open counts as 64 KiB more, and a savepoint counts the definitions made since the last.

**Test.** `heavy::cursors_that_each_hold_little_are_counted_together` and `heavy::the_definitions_that_savepoints_keep_are_counted`.

**Cost.** A coordinator with the default `--memory` has room for about 10,000 open cursors.

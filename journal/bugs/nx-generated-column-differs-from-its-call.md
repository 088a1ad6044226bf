# Before finalizing, a generated column differs from a call of its function

Status: mended

**Found by** a tester of [the fix that caused it](nx-generated-column-during-an-upgrade.md).

**How it shows.** A function rounds by a record's field, which 0.4.0 failed to do. Before finalizing, its generated column stores 0.125, and a query's call gives 0.13.

**Cause.** Only generated columns and indexes keep the old release's rules.

**Fix.** None was tried. Every statement could keep the old rules until finalizing, but that leaves many wrong answers in force meanwhile, and reaches how definitions are stored.
The earlier fix stays, since without it a row could pass a unique index twice, and rows from before the upgrade differ in either case.

**Test.** `a_generated_column_equals_a_call_of_its_function_before_finalizing` is expected to fail.

## Ended in 0.5.0

No build runs at version 6 any more, and [old values are worked out again](../one-migration.md). The test is now `indexes_are_rebuilt_before_finalizing_and_generated_values_after`.

# A default that 0.4.0 stored keeps a replaced function's old default argument

Status: an upgrade step

**Found by.** A tester of the operator's tools, who had not written the code.

**How it showed.** 0.4.0 stores `DEFAULT fee()`. After the upgrade is finalized, `fee`'s default goes from 2 to 5, and new rows still get 2.

**Cause.** Below cluster version 7 the default is copied into the call with [no mark](j8-stored-call-keeps-an-old-default.md).

**What was tried.** No fix is possible. `fee()` and `fee(2)` were stored as the same bytes, and the first must now give 5 and the second 2. A guess would turn a right value into a wrong one. To refuse the replacement would refuse it
for calls that gave the value, too. `CREATE OR REPLACE` now warns if a stored call passes the old default.

**For users.** After finalizing, create again each default, check and index that leaves out an argument.

**Test.** `./dev known-bugs an_old_default_follows`.

## In 0.5.0

The catalog and a dump show `fee(2)`, so that is the definition. The [migration](../one-migration.md) renews the rest of an old call. The test is now `an_old_default_that_left_an_argument_out_shows_the_value_that_it_keeps`.

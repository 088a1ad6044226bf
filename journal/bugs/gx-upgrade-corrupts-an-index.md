# The upgrade corrupted a sound index on a function

Status: mended

**Found by.** A tester of the operator's tools, who had not written the code.

**How it showed.** An index's function assigns to a field of a `record`, which 0.4.0 did not round. A new coordinator worked out other keys, so a duplicate passed a unique index, and an updated row was counted twice.

**Cause.** About ten fixes change what some function returns, and none waited for the cluster version.

**Fix.** An index that was built below version 7 runs its routines as 0.4.0 did, until it is built again at version 7. A query does without it meanwhile, if its routines use anything that was mended. See [the decision](../indexes-on-routines.md#across-an-upgrade).

**Cost.** Each of those fixes keeps a branch for `Rules::Version6`. Such queries read the table until the upgrade is finalized and the index is rebuilt.

**Test.** `./dev known-bugs an_index_keeps_the_results`. Its indexes were also built by 0.4.0, and checked by each release after the other had written.

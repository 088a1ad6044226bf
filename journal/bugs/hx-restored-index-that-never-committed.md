# HX. A restore enforced a unique index whose statement had been cancelled

Status: mended

**Found by** a tester of the operator's tools.

**How it showed.** The restored cluster refused rows that the real one took.

**Cause.** A lone `CREATE INDEX` commits in steps. The backup carried the unfinished index, and a coordinator of the new cluster adopted its build.

**Fix.** A restore leaves out every index that was unfinished at its moment.

**Test.** `backups::following::an_index_that_was_being_built_is_not_restored_and_can_be_made_again`.

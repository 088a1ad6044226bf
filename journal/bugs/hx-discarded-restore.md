# A restore that `recover` had discarded could not be run again

Status: mended, from cluster version 7

**Found by** a tester of the operator's tools.

**How it showed.** The cluster was empty, and refused every restore as not fresh.

**Cause.** The recovery discarded the restore's claim, but not its move of the counter of OIDs, which then passed for a client's definition.

**Fix.** A cluster is also fresh if the lowest OID that it has ever given is one at which a restore begins, and is past the backup's. The oracle's record of the counter says so. If that was lost too, it still refuses.

**Test.** `a_restore_that_recover_discarded_can_be_run_again`, on real processes.

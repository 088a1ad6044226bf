# Going back opened a source that lacked confirmed commits

Status: mended

**Found by** a tester of imports, as moving-1.

**How it showed.** After the cutover, the source failed over to a standby that was slightly behind. `cutover --undo` said that the source had all of the cluster's writes.

**Cause.** The standby inherited the subscription and asked for commits that the slot had passed, so its feed began later. The undo trusted the slot, and knew the source by an identifier that a standby shares.

**Fix.** The cutover records when the source's server started. If that time has changed, the undo compares every row while both sides are closed. If a row differs, it opens the cluster again.

**Cost.** After any restart of the source, going back pauses writes for a whole comparison.

**Test.** `import_failovers::going_back_is_refused_after_the_source_has_failed_over_and_lost_a_commit`, in `tests/known-bugs/cases`.

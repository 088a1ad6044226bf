# An import cut over from a source that had lost commits

Status: mended

**Found by** a tester of imports, as moving-2.

**How it showed.** A failover kept the slot. The cluster then lacked new commits and had rows that the source had lost, and the cutover succeeded.

**Cause.** The only check was that the source's log had reached the stored position, which a new log soon does.

**Fix.** A sequence on the source is set to the end of its log before the cluster stores any position. `run` and `cutover` stop if it is below a stored one.

**Cost.** Each batch makes one small commit on the source, and an idle import makes one a second.

**Test.** `import_failovers::an_import_stops_at_a_restored_disk_that_keeps_its_slot`, and `an_import_stops_at_a_failover_that_keeps_its_slot`, in `tests/known-bugs/cases`.

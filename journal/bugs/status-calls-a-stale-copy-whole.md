# `status` called a copy whole that lacked 50 commits

Status: mended

**Found by** a tester of untraced faults (untraced-12, and the earlier K5).

**How it showed.** A stale data node was the only one left, and `status` offered to recover from "the one whole copy".

**Cause.** A replica reported that it missed commits only if another voter answered. That rule is right for deciding whether to wait, and was reused for the report.

**Fix.** The report compares the oracles' record with whichever logs answer, even if that is only the replica's own. The milder advice says "the one copy that is left", since a survivor that has not restarted has not asked the oracles.

**Cost.** None.

**Test.** `status_calls_no_copy_whole_that_lacks_recorded_commits`, in `tests/known-bugs/cases/recovery_advice.py`.

# AX. In one seed of 74,804, drains had not ended 90 s after the cluster healed

Status: open

**How it showed.** `./dev sim --seed 91054063`, at `b4f5e3d`: "the healed cluster does not come to rest". Three nodes were being drained
while two others were dead. No move ended between 15 s and 92 s. Three then ended, a fourth was begun and ended, and four were still
under way at the deadline. No answer was wrong.

**Cause.** Not traced. The seed draws tiny bounds, such as one command applied in each turn, so new copies may only have been slow to
catch up. Seed 78000135 failed in a like way, on code that was never kept.

**What was tried.** Only a reading of its trace.

**Test.** `./dev known-bugs the_drains`. Any change of timing may make that seed pass without mending anything.

**For users.** A drain under load may take long. `ledgerline status` shows what it waits for, and the old copies stay until the new are whole.

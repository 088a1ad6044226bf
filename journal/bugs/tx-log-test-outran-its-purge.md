# A test of the log counted files while a purge was under way

Status: mended

**Found by** the gate, at a load of 230 on 32 cores.

**Cause.** Writes do not wait for a purge, by design. `a_log_that_is_cut_stays_small` outran one whose thread was starved, and then counted 15 files or more. That is inferred from the code: it failed once.

**Fix.** It waits for each purge to end, and now holds the log to the same bound after every write, where it did so only at the end.

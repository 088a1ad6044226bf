# AX. The log of a node that kept restarting could fill a small disk

Status: mended

**Found by** a test of power cuts, and again by a test of the log that hung on a busy machine.

**How it showed.** A data node that was restarted every few seconds freed no file of its log for two minutes, filled its disk of 1.5 GB, and halted. No write was lost. `a_purged_file_that_comes_back_as_zeros_is_ignored` reopens its log until entries have been copied forward, and once never ended.

**Cause.** One group's old entries keep all later files. raft-engine copies them forward only once ten purges have found them, and counts those in memory. A purge follows each 32 MiB, so a node that restarted sooner never got there.

**Fix.** A boot's first purge makes all of those passes at once. So a node whose log is over its bound may copy entries soon after it starts, and a write that replaces entries waits for that.

**Test.** `log::tests::a_log_that_is_reopened_often_frees_its_files_though_one_group_keeps_old_entries`. Without the fix it keeps 32 files.

# A missing log file, and a failed fsync

Both were found by reading what the log assumes of raft-engine and of Linux, and then reproduced on real processes.

## A missing file

raft-engine opens the files after the last gap in their numbers, and ignores the rest. The seals and the gauge watched only the log's end.
With one copy behind, another gone and the oldest file deleted, `vouch --all` succeeded, and 41 of one transaction's 200 rows were lost.

| option | verdict |
|---|---|
| Keep the first needed file's number in the gauge | Not built. The gauge is synced only every 250 ms, and may lag. That is safe for the log's end, but here a stale number would refuse a sound log after a power cut. |
| Put that number in each seal | Not built. A purge deletes files before the next batch is written, which is the same window. |
| Sync the number before a file is deleted or reused | **Chosen.** It is exact, with no window. It costs one small fsync for each 32 MiB of log, beside the three that a new file already takes. |

A purged file that still waits to be reused counts as needed. Deleting one by hand therefore makes the node refill, needlessly.
A log of an earlier format has no inventory, and is taken as it is found at its first start.

## A failed fsync

The node halted, but its next start read the pages from the cache and synced again. Linux has marked such pages clean, so that wrote nothing.

| option | verdict |
|---|---|
| Leave a mark, and refuse to start | Not built. The mark is lost if the process is killed during the failing call. And a full disk, the usual cause, would cost a whole refill. |
| Drop the pages from the cache | Not built: `POSIX_FADV_DONTNEED` is only advice. |
| Write all that no seal covers again, at every start | **Chosen.** It needs no mark, and costs at most one file of each series. A mark remains, only so that the operator is warned. |

Only the error was injected. The loss of the pages was not reproduced, so the test shows the rewrite and not the loss that it prevents.

A wrong guess: the first test of the inventory expected a busy log always to have two files of each series. A purge at closing left one.

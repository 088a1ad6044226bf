# EX. Hundreds of transactions of just under a megabyte held up other writers for seconds

Status: mended

**How it showed.** 300 sessions each updated a row of 450 KB, and a writer of other rows waited up to 20 s on a busy machine.

**Cause.** Only a transaction that spills waited for its turn at the log. Smaller ones were all logged at once, and filled the store,
which then applied nobody's commands.

**Fix.** A transaction of over 64 KiB waits in a lane before it prepares, and for room to spare in the store (`shard/src/verbs/prepare.rs`).
Readers and writers of a row of over 128 KiB take turns at the thread. With disks in memory and a load average of about 100 on 32 cores, the
longest wait fell from 7 s to 1 s. The rest is [the copying of wide rows](ex-wide-rows-in-the-log.md), which is open.

**Test.** `sizes::a_transfer_does_not_wait_for_a_crowd_of_large_transactions_to_prepare`.

**Cost.** A node prepares at most 8 MiB of such transactions at a time.

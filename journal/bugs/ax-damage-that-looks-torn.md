# AX. Damage to the last 250 ms of a log, in a power cut, looks like a torn write, and `vouch` accepts it

Status: mended

**How it showed.** A commit is on two disks, since the third node was down. The power fails, one of the two never returns, and the other has lost the end of its log,
though it had synced it. After `vouch --all` the shard goes on without the commit.

**Cause.** A log keeps [a note of how far it has synced](ax-log-that-lost-its-end.md) in a file of its own, which is synced at most four times a second. A power cut may take the last
quarter of a second of that note. The disk is then byte for byte what it would be had the cut torn a write that was never acknowledged, and such a disk must be accepted (promise 68).

**What was tried.** That note, and [seals in the log itself](a5-damage-taken-for-a-torn-tail.md), find all earlier damage. To sync the note before each acknowledgement would take a second sync for every commit,
and a disk that loses one synced write may lose that one too.

**Fix.** The disk still looks sound, but the oracle has recorded the position of the commit that it lacks, so `vouch` is refused. See [recovery to one moment](../recovery-to-one-moment.md).

**Test.** `whole_books::a_copy_that_lacks_only_the_very_last_commit_is_neither_refilled_from_nor_vouched_for`.

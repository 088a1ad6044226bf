# AX. A shard that waited for lost commits forgot why after restarts, and went on without them

Status: mended

**How it showed.** A shard [waited for `recover`](ax-two-wiped-disks.md), since every copy that was left lacked a commit. The oracles were restarted, and then its nodes.
It went on from the copy that was behind, and `status` called it healthy.

**Cause.** The note of how far the shard had got was only in the memories of the map's leader and of the waiting replicas.

**Fix.** A data node syncs the notes that it is given before it opens any replica, and at its next start goes by the later of those and the new ones (`node/src/commits.rs`).
It drops each once that replica plays its full part, as it does after the right disk is put back or after `recover`, or is discarded.

A note names a committed entry, so it cannot stop a shard that has lost nothing. But two replicas that were never told may go on without the entry, and a restart used to be the third's way out.
Now it gives the entry up after 100 heartbeats from a leader, which only one with a majority can send (`replica/src/group/restart.rs`).

**Test.** `last_copy::a_shard_that_waits_for_lost_commits_still_waits_after_restarts` in `node`, with the planted bug `forget-why-a-shard-waits`,
and `last_copy::a_replica_stops_waiting_for_lost_commits_once_the_others_have_gone_on_without_them`, with `wait-beside-a-leader` and `keep-a-spent-note`.

**Cost.** A data node that restarts syncs its log once more before it serves, and once after. The notes are a record of their own in the log. The format is still 3:
earlier builds never read that record, and behave as they always did.

# A data node with a commit that the oracles lacked could only be restored from a backup

Status: mended, from cluster version 7

**Who found it.** The manual admitted it.

**How it showed.** Two oracles went on from old folders while a data node was away. That node refused to start, and `recover` had nothing to offer. All since the last backup was lost.

**Cause.** Shards on both sides go on resolving, so their least resolved timestamp is no moment at which the cluster was whole. And the oracles had a leader, so they were no last copy.

**Fix.** A shard logs the last eight primaries that it has met. The newest of those that the oracles' log names is in both histories. Its last ceiling there is at most one window after its first lost decision,
and below all that its successor issued. So `recover` goes back to two windows before that ceiling. The oracles' two groups leap as last copies do, to pass both histories (`node/src/admin/recover/fork.rs`).

It refuses, before it stops anything, if none of those that it [recalls](hx-fork-after-many-primaries.md) is in the log, or if the running shards' history does not reach that far.

**Test.** `four_disks::recover_takes_two_histories_back_to_where_they_parted` and the two stories after it, one with a planted bug. On real processes, `no_commit_is_torn_by_old_folders…` goes on to recover.

**Cost.** Up to four seconds of commits that both histories had are discarded too. A data node that starts reads each shard's unsaved log back to its last meeting.

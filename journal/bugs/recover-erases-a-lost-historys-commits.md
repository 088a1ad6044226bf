# `recover` erases the only copy of a lost history's commits

Status: mended

**Found by** a tester of [the merging of two maps](../two-maps.md), whose last fix caused it.

**How it showed.** A shard split, a commit was acknowledged, and everything was killed at once. Four folders were put back and vouched for, against the manual.
`recover` had the one sound data node erase its copies, and said that no commit was lost. `--keep-later` erased them too.

**Cause.** Such a copy must not be opened: it could win an election and stop the whole cluster. But the file of discarded commits was written only by leaders, and only if the cluster went back.
A commit that is only prepared shows no fork, so it did not. The same mistake was in two more places. A child that gave way to its parent was discarded unread.
And with no split at all, the copy was opened beside those that were served, and its commits were in no file.

**Fix.** Before any such copy makes way, its node copies all of it to a corner of the store, and applies the rest of its log there (`shard/src/resolved/set_aside.rs`). Nothing deletes that.
`recover` asks every data node for those copies, and lists their changes as it lists a leader's. It writes the file even if the cluster does not go back, as with `--keep-later`.
A change that several copies have is written once. A copy is offered until a recovery that listed it has ended, so an interrupted run loses nothing.

| not chosen | why |
|---|---|
| Have `recover` read the copy before the node erases it | The file gets its name only after the second question, when the node must long have started. A run that was killed between would lose the commits. |
| Keep only the rows that changed since the histories parted | That moment is not known if no fork shows, and a wrong guess would destroy data. |
| Take a prepared part for a fork | It may never have committed, and the whole cluster would go back for it. It is listed as `unfinished`. |
| Keep the commits in the database under `--keep-later` | The served copy may have written the same rows since. |

**Test.** The stories of `two_maps` from `the_changes_of_a_child_that_gives_way_are_listed_as_discarded` on, with the planted bugs `erase-a-lost-historys-copy` and `set-aside-without-the-log`.
That first story used to ask for twenty changes, though some were only on disks that it put back. It now moves those rows to nodes that keep their disks, and asks for each change exactly once.
On real processes, `commits_that_only_a_lost_historys_copy_has_are_in_the_file` and the case after it. The model is `set_aside`.

**Cost.** The node holds those shards twice, until it is refilled from an empty folder. A node of the oracles' own history does so too if it restarts during such a recovery.
`recover` waits for the copying, and keeps a fingerprint of each such change in memory. It needs cluster version 7.

**Limits.** If the lost history changed no map and finished no commit, nothing shows it, and no `recover` is asked for. The leaders that were vouched for then overwrite its prepared rows.
A node that returns only after the recovery has ended adds nothing to that recovery's file, and sets its copies aside only if its map was merged, or if it had begun to before it crashed or ran out of room. The model does not have that last case.

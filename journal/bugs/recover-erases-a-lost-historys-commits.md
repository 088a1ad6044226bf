# `recover` erases the only copy of a lost history's commits

Status: mended. The mechanism of the second and third attempts has been [replaced](../only-recover-chooses.md), with the cases that [remained](#what-remains)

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

## The second attempt

That fix left five ways in which such a copy was overwritten, or listed in no file.

| found by | how it showed | fix |
|---|---|---|
| its author | The lost history had only prepared, and had changed no map, so nothing showed it. | A node that starts looks for an unfinished part whose ticket lies in a span that the oracles skipped (`Witnessed::lost_tickets`). |
| its author | The node returned after the recovery, whose leap had wiped out the evidence. | The incarnation keeps its last fork for good. A node that hears of a new one while its replicas are not taking part notes that, in the same write, until it has made way. |
| a reader | The node died before its first copy was begun, or between two, and the recovery ended. | The same note. It replaces the guess from a half-made copy. |
| a reader | A copy counted as listed once its last page was sent. If that run was declined and the next ended without the node, no file had it. | `recover` tells the node once the file is durable. |
| a tester of the operator's tools | One other holder was paused for 3 s. The node saw no leader in 1.5 s, set nothing aside, and could win the election and erase the served history too. | It goes by the other holders' own copies (`node/src/rival_copies.rs`). One that has resolved later, or that has caught up and may be of a majority, shows that the shard has gone on. Where nothing shows either way, the copy is kept as well as opened. |

A copy that no file has is named by `status`, and `recover` lists it even though every group has a leader. Each copy stores when its history parted, since a later recovery does not know.
That also covers a paused node which is starting, and which `recover` does not wait for. No story stages that one.

Wrong guesses: *the saved map's version shows that a node has missed the recovery.* A paused node can save the new map before it restarts.
*The story of a commit that was only prepared showed that.* It lost finishes that were requests, and they are messages, so all had finished. It now loses the messages.

**Test.** The stories of `two_maps` from `a_node_that_had_no_room_sets_its_copies_aside_though_the_recovery_has_ended` on, with the planted bugs `forget-a-missed-fork`, `overlook-a-lost-ticket`,
`take-a-draft-for-a-file` and `look-only-for-a-leader`. On real processes, `a_pause_of_another_node_keeps_no_lost_commit_out_of_the_file`. The model has the missed fork and the draft. It has neither tickets nor the other holders.

**Cost.** Any data node that was away for a recovery of two histories keeps its copies twice, even if it was of the oracles' history, and its file may repeat the first one's lines.
The later `recover` stops the cluster for a few seconds. A node that starts reads the end of each log once more, and a suspect one waits up to 10 s for silent holders.

## The third attempt

A tester of that fix found two regressions and a gap. Each came from taking a node that had only missed the fork for one of the lost history.

| how it showed | fix |
|---|---|
| A sound copy that lagged was erased while one other holder was down. Then `vouch` could not bring the shard back, or `recover` evicted a node. | A later copy elsewhere counts only if a majority that has answered can vote, or if this node has seen for itself that its history is lost and the other has not doubted its own. |
| After `--keep-later`, the file listed hundreds of payments that still stood. | `recover` first looks for each committed change at the leaders, by its key, timestamp and row, and leaves out those that they keep. |
| Both served holders restarted as the fence went up. All three took one another for lost, nothing was set aside, and the lost history won. | A node that has only missed the fork says so, and one that knows its history to be lost waits for it. |

Not chosen: to ignore a later copy altogether. A node that knows its history to be lost would then open its copy whenever one holder is paused and the other has restarted.

**Test.** The stories of `two_maps` from `a_sound_copy_that_lags_is_not_erased_while_its_shard_needs_its_vote` on, with the planted bugs `erase-a-copy-that-lags`, `list-a-commit-that-stands` and `take-doubters-for-lost`. None of this is in the model.

**Cost.** `recover` reads each copy that was set aside twice, and may read every shard once more. A node that missed the fork waits 10 s for a silent holder, and then opens its copy, which is the first case below.

## What remains

As of 0.4.1. [The replacement](../only-recover-chooses.md#what-remains) ends the first, second and fourth.

- If every other holder of a shard is silent for 10 s, they may be gone for good, so the node opens its copy as well as keeping one aside. Should they return unevicted, either history may win, or the two be mixed.
  So it is if they have restarted and had committed nothing. So it is, too, for a node that missed the fork, if one holder is silent and the other has restarted.
  A leap of the served shards' terms would close that, and was not tried. The case is `a_lost_historys_copy_stays_shut_while_the_other_holders_are_silent`.
- Nothing records which history a node that missed the fork is of. A sound one still gives up its copy if one holder is down and the other has run on, and that shard then waits for the first.
  If all three holders restart as the fence goes up, they are taken for one history.
- A change that stands is still listed once the shard has forgotten that version of its row.
- A recovery that saw no fork, as after the loss of two oracles, also wipes out the evidence, and notes nothing. A node that was away for it, and for an earlier wrong `vouch`, is overwritten.
- A prepare within two seconds of the moment at which running oracles' folders were copied has a ticket that both histories reserved. That disk is just what a power cut could have left.

# AX. Folders that were put back from a backup erased every copy of a shard that had moved since

Status: mended

**How it showed.** Every folder was copied, a shard's three nodes were drained, and the data nodes' folders were put back. The three erased the shard as they started, and its present holders were empty.
The same followed `recover` if the oracles' folders were put back too, since it took the later map from a coordinator that still ran. If the shard had left only one or two of its nodes,
it waited for those for ever, and `recover` was not offered.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** A node erased a replica on the map's word that others had once had the shard, with no sign that they still did. And a group whose holders were all up was taken to need no help,
unless they knew that they lacked commits, which they cannot know while they wait for a former member.

**Fix.** A node that starts with a copy of a shard that has left it keeps that, unopened, until a holder says that it serves the shard (`node/src/old_copies.rs`). Meanwhile it reports the copy.
If every holder is up, none can vote and none waits for another holder (`ShardInfo::has_outrun_its_disks`), the map moves the shard back to such nodes, and `recover` goes on from the best copy.
Nothing is elected or overwritten before that order. A drained node can be given no shard, so `status` says to undrain it, and both `node remove` and [`recover`](ax-recover-beside-better-copies.md) refuse meanwhile.

**Test.** `cold_copies::copies_of_a_shard_that_has_since_left_them_all_are_kept_and_it_goes_on_from_them` and `a_shard_that_has_since_left_some_of_its_copies_goes_on_too`, in `node`.

**Cost.** A node that was down while a shard left it frees that space only once the shard has a leader that it can reach, and asks once a second until then.

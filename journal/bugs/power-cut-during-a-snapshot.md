# `vouch --all` did not bring back two shards after a power cut

Status: open

**Found by** the last power cuts of 0.4.1, on bd428135, with seed 110876, in round 11 of 20. The machine's load was about 125.

**How it showed.** The round before had cut all power three times in seven seconds, during moves. The cluster was then said to be healthy. Four seconds later, during a drain, the power went again, and one oracle and one data node stayed away.
`vouch --all` brought back seven shards of nine. For the other two it asked for that data node, or for `recover` from the one whole copy. A copy of the disks gave the same answer. Promise 68 says that `vouch --all` is enough.

**Cause.** Inferred from the logs. Five seconds before the cut, the leader of both shards had begun to send a snapshot to each of two nodes. One of those must have been a voter that was behind, and neither could be vouched for afterwards.
So each shard had two whole copies when it lost one. Why that voter needed a snapshot is not traced, nor is it known whether 0.4.0 does the same. The [smaller log on a small disk](kx-no-room-after-a-drop.md) is no cause, since these nodes had the least size anyway.

**Not checked.** The harness stopped there, so that round's commits were not looked for. The ten rounds before it lost nothing.

**Fix.** None has been tried. A voter could keep its old copy until the new one is whole, and the cluster should not be called healthy meanwhile.

**Test.** It has no expected failure, since it was seen once.

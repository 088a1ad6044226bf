# AX. `vouch --all` left out a running node that was slow to let it in

Status: mended

**How it showed.** On a loaded machine the drill of a power cut failed in two runs of nine: after 30 s `vouch --all` said that one running data node still waited, and told the operator to vouch for it.

**Cause.** The word holds only for the boots that run when it is given, and the command learned those by asking each node directly, for 3 s. A node whose connection took longer to make was left out for good, though the oracles had its report.
The drill also gave the command as soon as the oracles were back, whether or not the data nodes were.

**Fix.** For a node that does not answer in those 3 s, the word is for the boot that the oracles reported meanwhile. A node takes no word that is meant for another boot, so one that starts later is still not vouched for (`node/src/admin/vouch.rs`).
The drill waits until the status shows each returning node.

**Test.** `a_running_node_that_is_slow_to_let_the_command_in_is_vouched_for_too`.

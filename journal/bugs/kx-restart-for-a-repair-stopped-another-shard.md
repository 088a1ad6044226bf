# KX. A node restarted to repair one shard while another needed it

Status: mended

**Found by** the simulator.

**How it showed.** With one node down, a second restarted to drop a damaged copy, and the shards that the two shared stopped.

**Cause.** Before restarting, it asked only whether the damaged copies could be spared.

**Fix.** It asks that of every copy that it holds.

**Test.** `rot::a_node_does_not_restart_for_one_shard_while_another_needs_it`.

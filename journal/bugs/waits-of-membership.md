# Waits of restarts, joins, replacements and splits

Status: open

**Found by** a reading of the journal. None loses data. Each but the last has a story that is expected to fail, in `crates/node/tests/stories` or `testing/sim/tests/rules/splits/faults.rs`.

| how it shows | why it is left | way out |
|---|---|---|
| A node restarts within 6 s of another's death, and their groups wait. | No fix is possible. The dead node and the restarted one may have committed alone. If the restarted disk is then put back, the two that run see just the same. See [the restart rule](../restart-rule.md). | `vouch` |
| A node that starts while its link to the map's leader is cut waits to join. | Joining through a relay is unsound: the leader records the key of the connection, which would be the relay's. A fix needs a signed request. That was not built. | Mend the link, or restart that oracle. |
| An oracle cannot be replaced while another is dead. | The command refuses at once. No fix was tried. | Replace the dead one first. |
| A drain waits while a node of another zone is dead. | A story was written in the hope that demotion had mended this. It had not. No fix was tried. | Bring the dead node back, or replace it first. |
| A split starts again for as long as its rows are written faster than they are copied, and after each change of leader. | The copy can end only if writers are held back, which trades a late split for a stall. That was not built. The shard serves meanwhile. | Pause the load. |
| An oracle of an older release, started on an empty folder after finalizing, halts when it sees the map. | It must not serve, and its code is already released. | Start the new release. |

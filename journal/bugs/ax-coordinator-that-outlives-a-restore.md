# AX. A coordinator that is left running while every folder is put back can go unnoticed, and then gives OIDs twice

Status: mended

**How it showed.** The folders of all the oracles and data nodes were put back from one cold copy. A coordinator that had joined since the copy was made kept running.
Nothing waited for `recover`, and a table that was then created through that coordinator took the place of another.

**Found by.** A story that was written for [the case in which the oracles do notice](ax-oids-outlive-a-restore.md).

**Cause.** Restarted oracles [ask the nodes that their map lists](ax-oracles-on-old-disks.md) how far they had got. They cannot ask one that it does not list, or that is out of reach.
To them it is a plain restart, so the epoch does not leap, and that coordinator keeps its OIDs, catalogs and map from the time that was undone.

**What was tried.** Its OIDs are dropped when the epoch leaps, which mends the case that is noticed. To drop them when the epoch falls, or when the counter is found behind them, misses whenever other coordinators
have caught up first. To wait longer for heartbeats would delay every restart, and still miss a coordinator that is cut off.
The first fix had a coordinator restart once four heartbeats in a row were answered by oracles with no record of it. That left two seconds, and missed one that the map lists. It stays, for a coordinator that must be admitted again.
To admit coordinators anew after each start of the oracles would not tell a restore from a restart, so every restart would have ended every session.

**Fix.** Each primary oracle logs a random number before it issues anything (`oracle/src/lineage.rs`). A coordinator shows the latest that any of its threads has seen with each request for timestamps or decisions.
A primary whose log lacks it confirms that it still leads, and refuses. The coordinator then restarts itself, so no cache needs a rule of its own. After `recover` the number is dropped and sessions go on, since a recovery voids the caches itself.

That alone left a torn read, which a story showed: a statement that is under way asks the oracle nothing more, and read the restored rows at its old snapshot. A restore breaks every connection, so each new connection to a shard now waits for one timestamp.

**Cost.** One log entry for each election of the oracle, and about 12 bytes each way in a batch. A coordinator that reaches no primary oracle makes no new connection to a shard.
Copies that were taken while the oracles ran can share their last term with the undone time, and are not told apart. [Backups](../../docs/operating/dumps.md) are taken while all is stopped.

**Test.** The last four stories of `cold_copies` in `node`, with the planted bugs `serve-an-undone-term`, `read-across-a-restore` and `outlive-a-restore`.

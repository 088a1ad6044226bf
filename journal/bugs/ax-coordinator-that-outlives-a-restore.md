# AX. A coordinator that is left running while every folder is put back can go unnoticed, and then gives OIDs twice

Status: mended, unless the coordinator is cut off or used at once

**How it showed.** The folders of all the oracles and data nodes were put back from one cold copy. A coordinator that had joined since the copy was made kept running.
Nothing waited for `recover`, and a table that was then created through that coordinator took the place of another.

**Found by.** A story that was written for [the case in which the oracles do notice](ax-oids-outlive-a-restore.md).

**Cause.** Restarted oracles [ask the nodes that their map lists](ax-oracles-on-old-disks.md) how far they had got. They cannot ask one that it does not list, or that is out of reach.
To them it is a plain restart, so the epoch does not leap, and that coordinator keeps its OIDs, catalogs and map from the time that was undone.

**What was tried.** Its OIDs are dropped when the epoch leaps, which mends the case that is noticed. To drop them when the epoch falls, or when the counter is found behind them, misses whenever other coordinators
have caught up first. To wait longer for heartbeats would delay every restart, and still miss a coordinator that is cut off. A sure sign would be a number that is drawn at each start of the oracles
and linked to the last, which takes a new message.

**Fix.** A coordinator restarts itself once four heartbeats in a row are answered by oracles that have no record of it. It is not stopped in the two seconds that those take. Nor is one that the map does list, and that the oracles could not reach as they started.

**For users.** [Stop every coordinator](../../docs/operating/backup.md#restore-the-folders) before you put folders back.

**Test.** `cold_copies::a_coordinator_that_the_restored_oracles_never_knew_gives_no_oid_twice`.

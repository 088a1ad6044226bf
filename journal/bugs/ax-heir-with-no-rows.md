# AX. If a new shard's last copy never received its rows, that shard serves nothing

Status: open

**How it showed.** One of an heir's three nodes was down while a split copied the rows. The split ended, and the other two were lost for good before the third
had caught up. `recover` fails, and says that the copy dates from before the split. Every statement that needs those slots then fails, and none gets a wrong answer.

**Cause.** The source drops the rows that it has ceded, and the two disks that had them are gone.

**What was tried.** Two ways out were weighed, and neither was built. The source cannot cede again, since compaction takes the ceded rows in no order, and what is left
would pass for all of them. A split could wait until all three of the heir's copies have the rows, but then one dead node would hold up every split onto it,
and the cluster is meant to go on without any one node.

**Test.** `./dev known-bugs an_heir`.

**For users.** Bring back a node that is down before anything else fails. If two of a shard's nodes are lost just after it was made by a split, try to get one of their
disks back before running `recover`, which shuts them out. Otherwise restore from a dump.

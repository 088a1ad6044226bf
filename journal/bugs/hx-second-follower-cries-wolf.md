# A second follower said that the cluster's folders had been put back

Status: mended

**Found by** a tester of the operator's tools, with a bucket that answered slowly.

**How it showed.** The newcomer asked for a new backup. Nothing was lost, and the first follower went on.

**Cause.** It took its snapshot, and then read the manifest, in which the first had meanwhile published a later moment.

**Fix.** It reads the manifest first.

**Test.** `following::a_second_follower_that_reads_slowly_does_not_think_that_the_cluster_went_back`.

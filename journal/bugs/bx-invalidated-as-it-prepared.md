# BX. A serializable commit that lost to a rival blamed a failed node

Status: mended

**How it showed.** The promise check missed `causes` on 2 of 31,066 errors. Both were serializable commits on a slow disk, during which a rival committed. The `40001` was right, but it said that a node had failed. No release had this fault.

**Cause.** The rival's decision logs an abort for its watchers. A shard that was resolving a timestamp heard of that, and finished the watcher while it was still preparing. The prepare was then refused as if its locks had been lost.

**Fix.** Resolving needs only commits, so it leaves aborts to the coordinator, or else to the sweeper.

**Test.** `watches::a_watcher_that_loses_as_it_prepares_is_told_so_and_not_that_its_locks_are_lost`.

# BX. A rolling restart of a very full node can fail a later ROLLBACK TO with 54000

Status: open

**How it showed.** Eight open transactions had each overwritten 27 MB of their own rows under a savepoint, at one shard. After a rolling restart, seven got `54000`
from `ROLLBACK TO`. A rolling restart is to fail no transaction. No wrong answer is given, and nothing that was committed is lost.

**Cause.** What a rollback needs is noted in a journal, which is only in the leader's memory. A node that holds more than 192 MiB of locks and journals
[forgets the longest journals](bx-handover-of-a-full-node.md) when it hands over.

**What was tried.** Handing on all of them failed every transaction at the shard, since 400 MB cannot be logged in the 5 s that a stopping node has.
So journals would have to spill to the store as they grow, as rows and [the hashes of locks](bx-locks-fill-a-node.md) do. That is not built.

**Test.** `./dev known-bugs a_rolling_restart_leaves`.

**For users.** Such a transaction can still commit, or roll back whole. On `54000` from `ROLLBACK TO`, run it again. Let transactions that rewrite tens of megabytes
under a savepoint end before a restart.

# A commit with one sync

A transfer that came a statement at a time ran at half of PostgreSQL's rate with 64 connections. Over half of its time went on two durable rounds in sequence: the shards' prepares, and then the oracle's record.
[Commit](../docs/internals/commit.md#carried-commits) describes what was built. This entry is about the shards' and the coordinator's half.

## Choices

| question | options | chosen, and why |
|---|---|---|
| How does a successor learn of commits that rest on a dead leader's memory? | A deadline on each promise, within the lease; or a takeover record at the oracle | The takeover. A lease follows the writer's snapshot and not the present, so slow transactions would miss the deadline, and reads after a crash would wait for it |
| Is a transaction marked while a request of its own runs? | Always, from its first write; or only between requests | Only between. A further request is the coordinator's word that the last promise is void. So no code that runs within a request had to learn of marks, and a writer that waits for a lock costs readers nothing at that shard |
| What if one shard of an interactive transaction has made no promise? | Prepare there, under the same ticket; or take a new ticket and prepare everywhere | A new ticket. The commit waits for a shard's sync either way. And the old ticket may be on its way to a shard that has never seen it, where it would mark rows after the commit. Blind transactions do mix both promises, since every shard has answered their one request |
| What do the rows hold? | The new row and the version that it replaces, as a prepare does; or only the new row | Only the new row, which halves an update's bytes at the oracle. A successor replays few commits, and looks the old versions up |
| How does a successor know what its log has? | Compare versions; or remember each carried commit until it is resolved | Remember. A comparison would read every row of the last quarter of a second during a failover. The commit timestamp serves as the name, and also says when to forget it |
| Where is the catch-up done? | On the log, before there is a leader; or by a leader that nobody can reach yet | By the hidden leader. A replay is then an ordinary lock, change and finish, and a handover during the catch-up keeps the locks that it was handed |
| Does a split drain the marks first? | Drain; or have both halves take over | Both take over. It is the path of every other new leader |
| How are the commands delayed? | A buffer beside the log; or a flag on its one queue | The flag. A resolved timestamp or a spill then cannot overtake a commit |

## What the first design lacked

These were found by reading the code that a mark touches. Each has a planted bug, and a story that catches it.

- **A late copy of a first write.** It takes locks in a new lock incarnation, which was harmless because no prepare names that. With a ticket it would be marked, and the oracle would tell readers that it had committed.
- **`NOWAIT` and `SKIP LOCKED`.** They wait for a holder that is committing, because its client may have been told so. A marked holder does not say that it is committing. They now ask the oracle, which costs two round trips when they meet a mark.
- **An `UPDATE` that cannot match.** It passes over a row that another has inserted and not committed. A marked row is in doubt, so it would have waited for as long as that transaction ran.
- **The cutoff on transactions' starts** must stay below a mark, as the one on tickets does.
- **A retry takes over its earlier runs' locks.** Only the predecessor that it names is known not to commit, so it may take no other marked run's.

## What the simulator found

Every odd seed carries, with budgets down to 5,000 bytes a second and with lazy commands that wait for up to 300 ms. About 1,800 such seeds had run by the time of this entry. Two failed, and neither for a wrong answer.

- **The checker read the stores too soon.** It took a cluster for settled once no replica had a prepared part, but a carried commit has none until it is logged. Every reader had seen the commit. A cluster is now settled only once the oracles hold no rows, which also shows that they drop them.
- **An idle cluster did not come to rest.** A shard that carried settled its marks for each resolved timestamp, even if it had none. That logged a lease, which garbage collection took for a change, and so it asked for another resolved timestamp. It now settles only when something is in doubt.

## Costs in the simulator

For each transfer, with 256 clients and six shards (`testing/sim/tests/costs.rs`, `testing/sim/tests/hops.rs`). The bytes are those of all replicas, the oracles' included.

| | hops | allocations | frames | bytes of log |
|---|---|---|---|---|
| a statement at a time, logged | 25 | 303 | 3.24 | 617 |
| the same, carried | 21 | 220 | 1.73 | 1,034 |
| whole, logged | 9 | 146 | 1.21 | 613 |
| the same, carried | 7 | 113 | 0.64 | 1,030 |

Commits still resume within 300 ms of a data node's crash, and of the primary oracle's.

## On real processes

It gives 1.4 to 1.9 times the rate with 64 or 256 connections: see [the release's figures](release-0.5.0.md#targets-speed).

# AX. A commit was torn, unnoticed, after four disks were lost

Status: mended

**How it showed.** One oracle and one copy of a shard were down while `UPDATE t SET n = n + 1` committed on two shards. The power failed 20 ms later, and the other two disks of both groups were wiped.
Both went on from their old copies. `recover` found nothing to do, and the sum showed the other shard's half of the update.

**Found by.** Reading, and then a story.

**Cause.** The shard that was whole knew better, since each finish follows the oracle's position in its log. That knowledge failed to arrive in three ways.

1. A data node opens no shard until the oracles lead. What it reported till then was a separate record, written without a sync up to 250 ms later.
2. The oracles waited for any one data node, which could be one of the wiped.
3. A data node that started later compared nothing. By then the oracles had a new term, so their position was the greater.

**Fix.** One for each.

1. A node that starts reads the position from its shards' own stores and logs, backwards to the last such entry (`crates/txn/shard/src/reliance.rs`). The separate record no longer has it, which also spares an idle node four inventories a second.
2. An empty oracle that sees fewer than two oracles' logs waits for every node that holds a shard, or for `recover`.
3. Two oracles on *old* disks look like any restart, which cannot wait for every data node. So each primary logs where its predecessors' entries end, and which timestamps it skips (`crates/cluster/oracle/src/successions.rs`).
   A data node whose shards rest on anything else does not start, and `status` says why.

**Not chosen.** Syncing the record before each finish would put a write on every commit's path, for what the log already has.
Sending the primary's random number with each finish would make the third check exact, for about ten bytes a finish.
Going by resolved timestamps too refused the nodes of a child that had lost no commit, and so kept `recover` from ending.
And taking each primary's skipped span at its word shut a sound node out, when one with a fast clock issued nothing and its successor then used that span.

**Test.** `four_disks`, in `node`, with a planted bug for each of the three.

**Two gaps, closed later.** The third check was made only as a data node starts. And if both histories had used one term's number it went by timestamps, which clocks that were also set back could hide.
A story for each then tore a sum. Now [a shard meets each primary](../meeting-a-primary.md).

**Left.** `recover` cannot mend what it finds, since the other shards have gone on meanwhile. That takes a backup.

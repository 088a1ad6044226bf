# A node that waited for room halted as soon as another paused

Status: mended

**Found by** a tester of the operator's tools, in [the fix before](kx-one-full-disk-halts-its-node.md).

**How it showed.** A node had 60 MiB free and was 120 MB behind. Another was frozen for 4 s, and the first halted within 2 s. If the other was restarting, no shard served again without `vouch`.

**Cause.** A silent node counts as having no room, so the cluster was full, and the waiting node was needed. It then took its whole backlog. Leaders refuse new writes in a full cluster, but nothing bounded what had committed already.

**Fix.** At each report, a data node allows its replicas a quarter of what is free above a sixteenth of the reserve, for entries that have committed already. One that is under 256 KiB behind needs no allowance, so it still takes a `DROP`.
A plain floor for all entries was rejected: with every disk below it, nothing could have made room.

**Test.** `full_disks::but_it_takes_no_backlog_that_would_fill_its_disk`, with a planted bug. In the tester's two cases, on real disks, the node now stops taking entries with 23 MiB free.

**Cost.** While the other node is away, such a shard has no majority. It had none after the halt either.

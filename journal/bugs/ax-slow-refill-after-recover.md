# AX. After `recover` under full load, new copies were once unfinished at 150 s

Status: no bug

**How it showed.** Once, and with no record kept.

**What was tried.** Two of three data nodes were killed under 256 clients in a closed loop, on four cores that the cluster shared with them. After
`recover`, two new nodes had all three shards and the evicted were removed in 4 s, while the survivor committed 5,000 to 7,000 transfers a second.
The shards were small, at 1.6 MiB each.

**Cause.** Not found. A learner is sent what the log grows by at once, and gains on it at the throttle's 32 MiB a second, so the load alone cannot keep it
behind. But nobody waits for a learner. One whose machine applies entries more slowly than the last copy commits them never keeps up, and is not made
a voter until the load eases. That costs time, as it does in any move, and `status` shows the shard as moving meanwhile.

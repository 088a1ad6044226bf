# KX. The seeds that failed in release 0.4.0

Status: the product's faults are mended; the simulator's own are open

**Who found them.** The audit of that release: 33 of 21,620 fresh seeds. They replay only at that release, with 1799454312 before each. None gave a wrong answer.

| seeds | what the trace shows | whose fault |
|---|---|---|
| twenty that end with "does not replace its dead" | A `vouch` left a shard with no leader. | The product's: [K3](k3-two-sound-copies-stay-down.md), which has a story for each cause. |
| 805810, 807650, 811605, 814165, 814708 | A node had just begun to restart, to drop damaged copies, when the simulator took another for good. The first then waits for the second, as documented. | The simulator's. It deals a group two faults. |
| 806887, 810201, 820041, 822256 | An audit takes 101 to 103 ms, where 100 are allowed. Each run has one shard, tiny pages and pieces of one byte, and its *median* audit takes 80 to 86 ms. | The simulator's. Its bound does not allow for those round trips. |
| 817356, 823696 | Splits were still ending, one every few seconds, when time ran out. Copies went in chunks of one byte, at 500 kB a second, beside the sideshow of wide rows. | The simulator's. Nothing was stuck. |
| 822970 | An `INSERT` got `53000` after it had queued, with several others, behind a `DROP TABLE` that was rolled back. They waited at the table's gate, and the run calls two a crowd. | The check's, which counts only rivals for the same rows. By default it takes a crowd of over 64. |
| 821019 | A `ROLLBACK` found its connection closed, after a pipeline, with a data node cut off from the oracles. Probably the `40003` that ends a connection when several outcomes are unknown; the trace does not print it. | Probably the check's, which knows of no such ending. |

No bound or check was changed for these.

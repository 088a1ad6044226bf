# The run of 45 minutes

`bench/ageing` ran once, on "List an index that one simulated recovery left torn", built by `./dev build`. [Performance](../docs/performance.md#a-long-run) has the summary.

## How it was sized

The disk could spare 12 GB. Half the peak of six cores would have needed about 20, so the whole cluster and pgbench had three cores, at a raised priority, and each node the least memory, 256 MiB.
The peak there was 5,151 and 5,320 a second, in two windows of 8 s on fresh data. The run took 8.6 GB. Rows compressed better than I had guessed, so the stores reached 8.8 times memory, and not ten.

The other 29 cores were compiling, at a load average of 30 to 185, onto the same disk. Other tests were not kept off the three cores. My own refills wrote about 6 GB to that disk in minutes 9, 10, 19 and 20.

## The targets

| target | figure | verdict |
|---|---|---|
| the last five minutes' p99 within 1.25 times the first five's | 2,199 ms against 4,329, or 0.51 times. The median minute's p99 went from 318 to 344 | **not shown.** The ratio passes only because minute 5 had the longer stall |
| at most 3.5 KB written for a transfer | 4.7 on average, and 5.4 in the last five minutes | **missed** |

**The tail.** The best minute's p99 was 95 ms, and no flush or write ever waited for a compaction. Debt went back to 0 every few minutes. The run cannot part the host's stalls from the cluster's own.
Some are its own: by the end, the audit of the balances ran for 3 s in every 10 and that of the ledger for 10 s in every 60, on the same three cores, and a transfer's CPU had risen by half. So the load was by then well over half of the peak.

**The bytes.** Over the 45 minutes, written bytes follow compaction's processor time with a correlation of 0.91, and the line meets zero at 1.95 KB. So the log and the flushes take about 2 KB, and compactions 2.7 on average and 3.4 at the end.
The target leaves compactions 1.5 KB. It held while the store was under about 650 MB.

[The race of options](written-bytes.md) predicted 3.4 KB for as many transfers with 512 MiB. Half that memory makes flushes of 5 MiB where it had 15, so level 0 is compacted into the next level about three times as often.
That probably explains much of the gap, but no run with 512 MiB was made to check. No further option was tried after this run. What remains untried is Zstandard and LZ4, which RocksDB is built without, and compressed flushes.

That race's arithmetic allowed 0.4 KB for each further level. This run suggests more, so the manual now takes two or three rewrites of 0.33 KB.

## Every minute

Bytes and CPU are for one transfer on one data node.

| minute | /s | p50 ms | p99 ms | CPU µs | compaction's | KB written | store MB | debt MB | balances' audit s | ledger's audit s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2,584 | 29.0 | 318 | 140 | 21 | 2.9 | 135 | 0 | 0.85 | 0.18 |
| 2 | 2,605 | 42.2 | 148 | 132 | 22 | 2.9 | 171 | 0 | 0.69 | 0.35 |
| 3 | 2,611 | 30.2 | 184 | 145 | 25 | 3.1 | 241 | 0 | 1.02 | 1.50 |
| 4 | 2,476 | 53.6 | 1122 | 154 | 36 | 2.9 | 308 | 0 | 1.82 | 0.77 |
| 5 | 2,724 | 109.2 | 4497 | 177 | 73 | 4.5 | 408 | 26 | 2.86 | 1.03 |
| 6 | 2,605 | 35.2 | 125 | 154 | 15 | 2.3 | 416 | 0 | 0.84 | 1.03 |
| 7 | 2,591 | 25.4 | 106 | 145 | 11 | 2.3 | 475 | 0 | 1.20 | 1.17 |
| 8 | 2,595 | 21.1 | 95 | 169 | 27 | 3.2 | 583 | 131 | 1.30 | 1.16 |
| 9 | 2,604 | 35.5 | 231 | 195 | 36 | 3.3 | 566 | 0 | 2.49 | 3.01 |
| 10 | 2,605 | 14.7 | 392 | 192 | 38 | 4.1 | 659 | 139 | 4.05 | 8.73 |
| 11 | 2,591 | 14.4 | 214 | 193 | 74 | 6.0 | 841 | 280 | 3.74 | 1.14 |
| 12 | 2,607 | 21.9 | 110 | 204 | 61 | 4.8 | 732 | 0 | 3.31 | 2.53 |
| 13 | 2,602 | 13.7 | 225 | 167 | 43 | 4.4 | 785 | 0 | 3.74 | 6.56 |
| 14 | 2,566 | 256.9 | 2816 | 246 | 88 | 6.7 | 877 | 1 | 4.44 | 7.54 |
| 15 | 2,543 | 2831.4 | 6217 | 274 | 128 | 7.4 | 954 | 23 | 5.38 | 4.59 |
| 16 | 2,694 | 583.9 | 3824 | 210 | 66 | 4.1 | 953 | 0 | 4.84 | 9.63 |
| 17 | 2,593 | 91.6 | 1642 | 199 | 53 | 3.8 | 1,063 | 382 | 4.08 | 4.62 |
| 18 | 2,513 | 1036.8 | 2375 | 263 | 89 | 5.3 | 1,209 | 246 | 4.40 | 5.05 |
| 19 | 2,685 | 958.3 | 3496 | 221 | 57 | 4.0 | 1,091 | 0 | 4.39 | 10.80 |
| 20 | 2,605 | 395.9 | 3683 | 207 | 70 | 4.7 | 1,135 | 0 | 3.76 | 8.92 |
| 21 | 2,576 | 125.9 | 980 | 233 | 99 | 5.9 | 1,414 | 414 | 3.48 | 3.83 |
| 22 | 2,634 | 119.5 | 2956 | 199 | 73 | 5.1 | 1,208 | 0 | 2.37 | 3.42 |
| 23 | 2,607 | 42.9 | 690 | 189 | 59 | 4.8 | 1,262 | 0 | 3.14 | 11.04 |
| 24 | 2,566 | 50.8 | 663 | 190 | 59 | 4.6 | 1,440 | 481 | 3.50 | 3.93 |
| 25 | 2,638 | 86.7 | 1169 | 234 | 87 | 5.9 | 1,440 | 43 | 3.46 | 5.22 |
| 26 | 2,605 | 36.0 | 998 | 190 | 51 | 4.5 | 1,408 | 0 | 3.26 | 8.46 |
| 27 | 2,612 | 33.5 | 151 | 189 | 50 | 4.2 | 1,449 | 0 | 2.50 | 4.67 |
| 28 | 2,597 | 21.4 | 127 | 189 | 23 | 3.0 | 1,504 | 0 | 1.28 | 4.87 |
| 29 | 2,590 | 77.6 | 1214 | 236 | 78 | 6.5 | 1,564 | 0 | 3.31 | 13.38 |
| 30 | 2,591 | 22.8 | 142 | 190 | 37 | 3.9 | 1,677 | 125 | 1.96 | 4.95 |
| 31 | 2,608 | 23.1 | 253 | 192 | 36 | 3.7 | 1,663 | 0 | 3.88 | 5.63 |
| 32 | 2,612 | 39.4 | 3587 | 188 | 57 | 4.3 | 1,785 | 0 | 3.60 | 10.50 |
| 33 | 2,601 | 34.8 | 128 | 237 | 90 | 7.0 | 1,762 | 9 | 2.39 | 7.85 |
| 34 | 2,595 | 50.8 | 372 | 237 | 89 | 6.7 | 1,855 | 99 | 2.94 | 8.27 |
| 35 | 2,595 | 25.8 | 120 | 197 | 53 | 5.6 | 1,846 | 0 | 2.00 | 4.81 |
| 36 | 2,602 | 16.9 | 325 | 174 | 25 | 3.5 | 1,908 | 0 | 2.32 | 8.53 |
| 37 | 2,593 | 35.0 | 123 | 238 | 77 | 6.8 | 2,013 | 136 | 2.68 | 8.67 |
| 38 | 2,611 | 40.4 | 384 | 215 | 62 | 5.3 | 1,992 | 0 | 3.26 | 9.56 |
| 39 | 2,582 | 44.9 | 1593 | 229 | 48 | 5.0 | 2,129 | 171 | 2.05 | 7.31 |
| 40 | 2,591 | 113.1 | 1234 | 233 | 59 | 4.8 | 2,140 | 70 | 3.81 | 7.11 |
| 41 | 2,616 | 56.6 | 344 | 216 | 64 | 5.6 | 2,197 | 9 | 3.12 | 10.10 |
| 42 | 2,599 | 56.1 | 216 | 211 | 52 | 4.7 | 2,190 | 0 | 2.61 | 7.92 |
| 43 | 2,606 | 34.0 | 222 | 223 | 48 | 4.6 | 2,274 | 6 | 3.29 | 8.73 |
| 44 | 2,594 | 70.8 | 2504 | 223 | 88 | 7.1 | 2,291 | 0 | 3.34 | 8.92 |
| 45 | 2,602 | 59.3 | 1147 | 237 | 64 | 5.1 | 2,370 | 171 | 4.03 | 13.60 |

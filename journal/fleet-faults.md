# Faults at full size

These runs are of `7c580330`, which followed 0.4.0 and was never released. It is called "the release" here.

## The questions that needed many machines

1. **Does a cluster come through real power cuts and partitions, with a backup and a feed following, and do the scripts work?** On one machine all nodes share a kernel, a disk and a clock.
   The smallest cluster with two data machines and a coordinator in each of three zones has 6 data machines, 3 coordinators and 3 oracles.
2. **What does each fault cost at 150,000 transfers a second on 64 data machines, and do the books agree afterwards?** That is the size of the test.

## The method

Each load machine keeps its own record, where no fault reaches, and afterwards reads all the books in one snapshot and holds its record against them. Gathering the records on one machine would have needed a way
to copy files, and saved no time. Their counts of acknowledged postings must add up to the ledger's rows, less any whose outcome was left unknown.

A fault's row covers whatever *ended* between it and the next fault, so it includes the backlog, and the machine's return.

## Rehearsals, on 0.4.0

**The small one** found a fault only in the script. A power cut emptied its file of a process's id, so it restarted nobody, and the faults piled up until every node was down. Once all were started, the cluster was healthy
within 8 s. All 1,173,545 acknowledged postings were there, the feed's copy agreed, and the backup was sound.

**At full size**, with a build that timed each step, and connections taken in turn. The zone, and then everything, lost power with no partition, so their peers were told at once.

| fault | p50 ms | p99 ms | p99.9 ms | longest gap in commits, ms | longest read, ms |
|---|---|---|---|---|---|
| none | 43 | 140 | 313 | 14 | 113 |
| a coordinator is killed | 46 | 840 | 1,008 | 3 | 187 |
| the primary loses power | 41 | 528 | 610 | 486 | 566 |
| a data node loses power | 38 | 102 | 315 | 7 | 616 |
| four machines are cut off | 41 | 185 | 594 | 4 | 611 |
| a zone loses power | 56 | 827 | 1,196 | 517 | 1,120 |
| it returns | 47 | 172 | 299 | 3 | 187 |
| everything loses power | 62 | 5,341 | 5,669 | 3,374 | 5,311 |

All 40,698,392 acknowledged postings and 40 million accounts agreed, which took under a minute to check. The feed's lag had a median of 328 ms. A data machine that was looked at held 581 MB.

A lost zone's backlog had [once taken 25 s](fleet.md#fewer-cores-and-a-billion-accounts) to clear, and here took 4. The load generator used to send all of a dead coordinator's clients to the next one, and now spreads them.
That is the likely reason, but the machines and the bank differed too, and the two were never raced.

## The timeouts in the drill of relays

`drill --schedule relays` had 31 requests time out during its first fault. The guess was that a dead relay had swallowed them. That was wrong. With five kills of a relay only the first had any, they had been sent
*before* it, and a drill that began by killing a standby had them too.

`pg_stat_activity` showed the cause. Within a second of a load's start, over 50 of its 64 clients ran a `wallet` transfer a statement at a time, and queued for the one row of `bank_turnover`.
On a machine with a load average of 150, that queue shrank by about ten a second, so some waits passed the clients' 5 s. It did not form again. Why they leave the blind path at the start was not found.

## The release

That commit's `docs/performance.md` has its one run. This time the zone was cut off just before it lost power, as the primary and the data node were, so that it fell silent as in a real cut.
Its clients then waited out their timeouts, which would account for the longest read of 8.9 s. The backlog was gone in about 5 s.

The feed and the backup were meant to outlast the run. It started a minute later than planned, so the feed ended at about second 265 and the backup at 284. Both had been through every fault by then.
The bump in latency at second 262 coincides with the feed's closing copy of the books.

After five further runs on that cluster the books were reconciled again. All 114,969,905 acknowledged postings were there, and no others.

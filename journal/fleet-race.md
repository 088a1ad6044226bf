# What shortens a transfer on many machines

## The questions that needed them

[The last runs](where-the-time-goes.md) showed machines that mostly wait, and a p99 that is made of hops through a coordinator. These remedies trade packets against waits, and only that network says what a packet costs.

1. **Does the carried commit lower the p99 at 150,000 a second**, or does the primary oracle then set it?
2. **With no Raft round on a transfer's path, do shorter rounds pay?** And a longer wait before a shard logs what was carried?
3. **Does polling help or harm a coordinator** whose host takes part of its time? Does the hosts' congestion control matter?
4. **What would votes cost and gain?** Each data node sends the primary a dummy message in every round.
5. **How much slower than its standbys does a sound primary look?** That says whether a starved one can be told to give up its lead.

## The method

One cluster on 2027-01-10: 64 data machines of 2 cores, 8 coordinators of 8, 3 oracles of **4**, and 8 load machines of 4, with 40 million accounts and TLS. The build is the commit
"Race rounds, carried commits, polling and dummy votes on many machines, with knobs", an ancestor whose changes were left out. It has no LTO.

`idempotent` ran at 150,000 a second from 12,288 pooled connections, with every load machine using every coordinator. A knob changed every 10 s, and the list was gone through twice.
The hosts' congestion control was BBR for those 380 s. A second run of 180 s, after every node had been killed and restarted, used CUBIC.

**These machines were worse than the last.** In most spans the worst coordinator lost two to four of its eight cores to its host, and an oracle up to half of its time. Beside the second run, a bare round trip took 17 ms, and 72 at p99.
So a backlog often set the whole transfer's figures, and the steps' times say more. Every audit was exact, and the books held exactly the 83,791,146 postings that had been acknowledged.

## The race

Each pair is a p50 and a p99 in ms, and a semicolon divides the two passes. The first rows had several spans, and give their range.

| | all promises | the decision | whole transfer, in the spans with no backlog |
|---|---|---|---|
| logged | 25 to 33, 65 to 161 | 12 to 26, 39 to 100 | 53, 252; 55, 512 |
| carried | 15 to 20, 41 to 111 | 17 to 41, 46 to 109 | 51, 233; **43, 104** |
| carried, with rounds of 8 ms and not 12 | 16, 70; 17, 88 | 26, 90; 41, 130 | |
| 6 ms | 16, 80; 16, 74 | 26, 100; 32, 97 | |
| 4 ms | 20, 101; 16, 116 | 31, 118; 37, 116 | |
| carried, and logged 40 ms later and not 5 | 17, 79; 16, 70 | 17, 84; 27, 84 | |
| that, with rounds of 6 ms | 14, 70; 15, 107 | 17, 82; 36, 106 | 44, 205 |
| carried, and nobody polls | 17, 75; 17, 129 | 14, 72; 28, 85 | 44, 191 |
| the commit queue always polls | 16, 82; 15, 62 | 17, 94; 19, 43 | 45, 241; 44, 313 |
| all of a coordinator's threads always poll | 17, 75; 15, 44 | 19, 80; 19, 52 | 50, 196; 46, 111 |
| batches to the oracle 1.5 ms apart, not 3 | 18, 80; 17, 90 | 27, 132; 14, 41 | 44, 139 |
| 6 ms apart | 20, 86; 16, 56 | 28, 98; 18, 49 | 46, 137 |
| two entries in flight in the oracle's log, not four | 19, 75; 16, 59 | 46, 139; 28, 77 | 60, 205 |
| logged, with rounds of 6 ms | 32, 119; 49, 390 | 27, 121; 13, 50 | |
| logged, with dummy votes | 33, 114; 38, 389 | 19, 85; 17, 76 | |
| CUBIC: logged | 36 to 39, 165 to 244 | 18 to 24, 58 to 99 | |
| CUBIC: carried | 18 to 21, 66 to 284 | 28 to 41, 69 to 104 | |

## The answers

1. **Carrying takes 10 to 17 ms from the promises, and gives 5 to 15 back at the decision**, even with oracles of 4 cores. All rows then pass through one machine, so its slow spells hit every transfer harder.
   It is no worse, and in the calmest spans about 10 ms better. It does not bring 50 ms within reach.
2. **Shorter rounds gain at most 2 ms**, and cost the coordinators up to a quarter more segments. They stay as they are. **A longer wait before logging pays:** a data machine's CPU fell from 0.98 to 0.87 cores, and its segments by a sixth,
   in every span that tried it. So a wide cluster now waits for three rounds.
3. **Polling changed nothing that shows**, though polling always takes three more cores. Nor did the congestion control, as far as two runs in such different weather can say.
4. **Votes were priced, and not built.** 5,300 dummy votes a second, each with a reply, cost the primary 0.1 to 0.3 of a core, and did not slow a decision. One's round trip took 3.5 to 6.3 ms, and 24 to 38 at p99.
   A vote would replace a coordinator's round trip and its wait for a batch by half of that: by arithmetic, 5 ms of the median and 10 to 20 of the p99 on sound machines. That is at the edge of what would justify them, and no span here was calm enough to measure it.
   From a p99 of 104 ms they cannot reach 50 either.
5. **A starved primary cannot be told from a busy one.** A sound primary's mean delay was 1.5 times its quicker standby's when commits were logged, and 2 to 3 times when they were carried. A starved one's was 2 to 5 times.
   With the data nodes' rule switched on, an oracle found itself slow within seconds. So the rule stays off for oracles.

## Bare acknowledgements cannot be removed

A coordinator sent 41,000 packets a second, where its clients need 18,750 and its shards and oracles about 6,000. The rest acknowledge requests whose replies took over 40 ms.
Linux delays an acknowledgement for 40 ms or the connection's round trip, whichever is longer, and its socket options can only shorten that. So they go only when the median is well under 40 ms.

## A slow coordinator

Only a load balancer can move its clients, so [readiness](../docs/operating/monitor.md#readiness) now fails on it. Three designs were weighed.

| option | verdict |
|---|---|
| The data nodes' own rule: a round trip to the nearest neighbour | With two coordinators both see the same slow round trip, so neither is to blame. It also misses a client thread that is behind |
| The latency of its clients' transactions | A coordinator that serves reports would always be slow |
| **The time to hear from each thread and fetch a timestamp**, judged by the data nodes' verdict | Chosen. It is the same work everywhere in a region. It runs only while somebody asks about readiness, so an idle cluster sends nothing more |

It was not asked in these runs, since the load generator has no balancer. Its stories, and HAProxy's check with a coordinator that runs for a tenth of the time, are its only trials.

## The questions for the finished changes

6. **Where does the time go at full size**, now that commits are carried by default and each role spends less?
7. **What does a failure cost at the full rate**, with a feed and a backup following: a coordinator, the primary, a data node and a whole zone? Does the backlog go in 5 s?
8. **Do `ledger` and `ledger-cached` hold 150,000 a second**, with cached numbers and the larger reserve?

[Where the time goes](where-the-time-goes.md) has the answers.

## The question of smaller coordinators

Written before any machine was borrowed. On three sets of machines, coordinators of 8 cores lost a quarter to a half of their time to their hosts, and data nodes of 2 cores about a tenth. One machine cannot show that.

1. Do the same 64 cores, as 16 coordinators of 4, lose less, and carry 150,000 a second at a lower p99? One cluster has both kinds, and they take turns over the same data nodes. Eight coordinators stay the plain row.
2. Does either hold that rate for five minutes?
3. If so, how long does the backlog last after a zone is lost?

### The answers

`2e1d7f9b`, built by `./dev build`, on 64 data machines of 2 cores, 3 oracles of 4 and 8 load machines of 4, with 40 million accounts. Each row is one run, in this order, and every run is here. All had 12,288 connections but `interactive`, which had 4,096.
"Pooled" is `--roam --pooled`: each load machine uses every coordinator, and reuses the connection that became idle last.

| coordinators | load | commits/s | p50, p99 ms | a bare round trip's p50, p99 | the worst coordinator lost |
|---|---|---|---|---|---|
| 8 of 8 cores | `idempotent`, a closed loop, 20 s | 260,155 | 40, 144 | 12, 42 | 41% |
| 16 of 4 | the same | 256,733 | 42, 148 | 6, 17 | 37% |
| 16 of 4 | `idempotent`, 150,000/s, 45 s | 149,518 | 37, 340 | 7, 18 | 39% |
| 8 of 8 | the same | 140,728 | 36, **21,496** | 6, 65 | 52% |
| 8 of 8 | pooled, 40 s | 149,435 | 32, 212 | 8, 34 | 50% |
| 16 of 4 | the same | 149,468 | 47, 155 | 6, 20 | 23% |
| 16 of 4 | `ledger-cached`, pooled, 40 s | 149,451 | 50, 573 | 7, 32 | 25% |
| 16 of 4 | `ledger`, pooled, 40 s | 149,413 | 74, 379 | 7, 28 | 50% |
| 16 of 4 | `interactive`, a closed loop, 20 s | 40,847 | 91, 293 | 10, 48 | 43% |
| 8 of 8 | the same | 37,091 | 99, 385 | 9, 19 | 42% |
| 16 of 4 | **`idempotent`, 150,000/s, five minutes** | **149,603** | **30, 131** | 5, 20 | 42% |
| 16 of 4 | pooled, 65 s, with a zone killed at second 25 | 118,532 | 92, 14,287 | not taken | 39% |

About 0.3% of the transfers are declined for lack of funds, so 149,500 is all that was offered.

1. **Smaller coordinators have the same ceiling, and no backlog.** The median one lost 4 to 14% of its time, against 8 to 18% for the large ones, but some of each kind were starved. With one large coordinator to a load machine, that machine's clients fell 22 s behind, while three others had a p99 of 71 to 74 ms.
2. **The rate holds for five minutes, at a p99 of 131 ms.** The best load machine had 81. A transfer takes three and a half round trips, most of them to the slowest of several machines, and one bare round trip had a p99 of 20 ms and a p99.9 of 55. So 50 ms is out of reach on these machines, whatever the servers do: the data nodes were over a third idle.
3. **A zone's backlog was gone in 6 s**, after a longest gap of 74 ms, and the p99 was then 170 to 220 ms, as before the loss. But 23 s after the loss a further data machine, which lost 39% of its time over the run, stopped answering its peers for seconds at a time. Its shards then had no majority, every connection soon waited for one of them, and the rate fell to a few thousand for 12 s.
   That is two failures at once, which three replicas do not survive. Nothing in that node's log explains its silence, so the host is only the likely cause.

Every audit was exact. Afterwards all 40 million accounts agreed with the ledger, which held exactly the 103,949,007 postings that had been acknowledged.

## The questions for the release

Written before any machine was borrowed.

1. With 8 coordinators, what do `idempotent`, `ledger-cached` and `ledger` do for five minutes each at 150,000 a second?
2. Does a feed now keep up with the fleet, through the loss of a coordinator, the primary, a data node and a zone, and is its copy right?
3. Do 256 data machines carry a million `idempotent` transfers a second, and what is the ceiling of `ledger-cached`? One machine cannot hold that many nodes under load.

### The answers

[Performance](../docs/performance.md#many-machines) has the rows. The 64 machines ran `ef8fea15`, and the 256 ran the code of `d7385e09`. Its two closed loops on 64 are those of the table above.

**1. `idempotent` holds the rate, at a p99 of 191 ms, and the ledger styles do not.** The median second's p99 was 76 ms, and four load machines had 59 to 72. Three had 360 to 389, and set the whole. A bare round trip's p99 was 29 ms.

`ledger-cached` fell behind at every load machine: 136,800 a second, and 109,942 in a second run when the ledger had 175 million postings. Coordinators were 44% idle and data nodes a third, so no machine was full.
A load machine has 1,536 connections, so 18,750 a second needs a mean under 82 ms. What made the mean longer was not traced. It had held the rate for 40 s on the set before.

A mistake in the schedule spoiled two runs. Three coordinators were still down when their load machines began, so the first `idempotent` run offered 93,750 a second (a p99 of 358 ms), and was made again.
Those three machines then ran `ledger` twice at once, so about 206,000 a second were offered, and 127,000 carried. `ledger` has no valid run of five minutes.

**2. The feed keeps up**, on 0.53 of a core, and never reconnected. Its 17,955,134 transactions made a copy that agreed with the books, and the backup was sound. The faults were kills of processes, and not of machines.

At the end all 40 million accounts agreed with the ledger, which held exactly the 214,841,822 postings that had been acknowledged.

**3. No: 256 machines carried 342,492 a second, where a trial build before 0.4.0 had carried 837,853 on others.** Nothing committed for 3 s as the first run began, and the longest transfer took 47 s.

| seen | figure |
|---|---|
| a bare round trip from a coordinator | 23 ms, and 67 at p99, against 5 to 12 and 17 to 65 on 64 machines |
| lost to the host, at the median and the worst machine | coordinators 17 and 51%; data nodes 13 and 61% |
| idle, at the median machine | coordinators 52%; data nodes 37% |
| an oracle's serving thread, polling included | 94% of a core |
| from the load's end to the last run's | 11,913 detours by coordinators; 145 verdicts that a node was slow; 343 changes of a shard's leader; 12 splits; 4 changes of primary |

So the machines were mostly waiting, on a network that is known to delay packets by seconds when over 256 machines start sending at once. But the detours and handovers that this set off may have made it worse, and the primary's one thread may be a limit.
The run cannot tell those apart, nor say whether this release scales worse than that build. It was made once, as planned. Nine load machines checked their own records against the books, which held exactly the 15,300,935 postings that had been acknowledged to all 32.

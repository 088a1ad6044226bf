# Benchmarks before 0.1.0

Every run, with its targets and misses, as recorded at 0.1.0. [Performance](../docs/performance.md) has the present figures.

The number that matters is committed transfers a second, with p99 at or under 50 ms and every audit
exact. Every figure has three copies and fsync on, and every answer in every run was checked and right.
The machines are virtual and noisy, so trust only the ratios within one table.

**Every figure on this page predates the fixes that followed `d6066e1`, which made transactions slower.** [What the fixes cost](what-the-fixes-cost.md#speed) has the only
rates measured since, beside those of `d6066e1`. The runs on many machines could not be repeated, so **150,000 a second has not been shown again**.
Nor has PostgreSQL been timed beside the mended code. Where a run's commit was not noted, "by" names the commit that recorded its result.

| target | commit | result then | | since the fixes |
|---|---|---|---|---|
| 64 data nodes, with `RETURNING`: 150,000/s for 5 minutes, p99 50 ms | `74163c5` | 67 ms | **missed** | **not shown again** |
| the same, p99.9 150 ms | `74163c5` | 102 ms | met | **not shown again** |
| 64 data nodes: audit exact, in 2 s | `74163c5` | all exact, in 0.8 s at most | met | **not shown again** |
| 64 data nodes, at a p99 of 50 ms: interactive 150,000/s, orm 75,000/s | `74163c5` | ceilings of 128,000 and 102,000; no load kept that p99 | **missed** | **not shown again** |
| 64 data nodes, a hot row by statements: 130/s; 10,000/s if reservable | `74163c5` | 222; 8,800 | met; **missed** | **not shown again**; the row is now held longer |
| 64 data nodes: load 1 million rows/s | `74163c5` | 7 million | met | not run again |
| one machine, 64 connections: 0.9 times PostgreSQL with two standbys if sent whole, 0.75 by statements | `74163c5` | 1.03 and 1.09; 0.77 and 0.81 | met | **no longer holds**, by the [ratios](what-the-fixes-cost.md#rates): about 0.8 and 0.6 |
| one machine, many clients: idempotent 2 times, ledger 1.5 | `74163c5` | 2.2, 2.7 | met | **cannot be taken to hold**: 12 hops for 8, and 26 for 10 |
| the same: guarded 2.5 times, orm 1.5 | `74163c5` | 2.3; 1.3, at a p99 of 158 ms | **missed** | not run again, and takes more hops |
| one machine, a hot row: guarded 20 times, interactive 1.5, reservable 10 | `74163c5` | 24, 2.8, 14 | met | by the ratios about 19, 0.5 and 12: **only reservable holds** |
| one machine, a point read: half PostgreSQL's rate | `74163c5` | 0.73 | met | **cannot be taken to hold**: 6 hops for 4 |
| security costs under 10% | `74163c5` | 2% to 9%, in noisy runs | met | not run again |
| pipelined and merchant lose nothing to all that | `74163c5` | 13% and 23% slower | **missed** | not run again, and takes more hops |
| one machine before security, pipelined: 3 times PostgreSQL with two standbys | `6cd04a5` | 3.3 times | met in a closed loop; **p99 missed in an open one** | not run again |
| one machine before security, pipelined: ahead of PostgreSQL alone | `6cd04a5` | 2.1 times | met | not run again |
| one machine before security, interactive: 1.5 times PostgreSQL with two standbys | `6cd04a5` | 1.7 times | the same | not run again |
| one machine before security, merchant: 10 times PostgreSQL with two standbys | `6cd04a5` | 60 times | met | not run again |
| one machine before security, Zipf 0.99: half the 1%/30% rate | by `5a974bd` | all of it | met | not run again |
| the oracle alone: 3 million a second | by `5a974bd` | 11.6 million | met | not run again |
| memory: idle node 64 MB, idle connection 64 KB, a loaded node within `--memory` | by `830efb6` | 23 MiB; 11.2 KiB with TLS and 7.1 without, in a debug build; 486 of 1,024 MiB | met | not run again |
| a wallet with uuids, numerics and `FOR UPDATE` at `READ COMMITTED`: as fast as PostgreSQL with two standbys | `42b91bf` | 1.4 times | met | not run again |
| reads by index at 10 million rows: within 1.5 times those at 100,000 | by `d198928` | 1.11 at most | met | not run again |
| all of that SQL costs the transfer at most 5% | by `c325388` | pipelined 0%; interactive 7% | **missed** for interactive | not run again |
| 64 data nodes: 80% of 8 times the rate at 8 | `50c74c4` | 83% | met | **not shown again** |
| doubling: even to 15%, p99 at most doubled, ceiling 1.7 times higher | `50c74c4` | 4%, 1.03 times, 1.84 times | met | **not shown again** |
| a data node lost for good: three copies again by itself | `50c74c4` | in 67 s | met | **not shown again** |
| after a billion versions: costs within 1.2 times, and the disk level | `50c74c4` | 1.04 at most | met | not run again |
| with 100 million versions pinned: the same | `50c74c4` | 1.12 at rest; a read's CPU 1.38 just after | **nearly** | not run again |
| data 10 times `--memory`: resident memory within it | `50c74c4` | 214 of 256 MiB | met | not run again |
| 1,000 data nodes: formed in 2 minutes, exact, and survive a lost machine | `50c74c4` | in 9.5 s | met | **not shown again** |

## One machine

32 cores of AMD EPYC and the code of `74163c5`, from before the fixes, beside PostgreSQL 15 with two standbys. Both had TLS and SCRAM on. Stock pgbench ran
[each form of the transfer](../bench/quillpay/README.md) in a closed loop, with an audit each second, and the systems took turns three times.
The runs were short and small: **1 million accounts, for 5 s**, or 7 s with over 256 clients, or 4 s for the point read. The build had thin LTO, not
[the usual whole-program optimisation](whole-program.md). A multiple is a ratio of medians, and p99 is the worst of the three runs.

**With a usual pool**: 64 connections to either system; 3 data nodes and 2 coordinators.

| script | Ledgerline, /s | p99 ms | PostgreSQL, /s | p99 ms | multiple | target |
|---|---|---|---|---|---|---|
| pipelined | 23,527, 26,442, 24,766 | 6.9 | 24,930, 23,341, 23,987 | 5.3 | 1.03 | 0.9 |
| guarded | 26,902, 25,901, 24,444 | 5.9 | 23,670, 23,519, 24,301 | 5.4 | 1.09 | 0.9 |
| interactive | 14,664, 14,108, 13,610 | 7.8 | 17,954, 18,428, 18,234 | 5.7 | 0.77 | 0.75 |
| orm | 11,782, 11,946, 11,087 | 8.8 | 14,163, 14,572, 14,722 | 7.9 | 0.81 | 0.75 |
| merchant-guarded | 26,626, 24,099, 24,324 | 5.4 | 954, 1,031, 1,064 | 294 | 24 | 20 |
| merchant-interactive | 2,269, 2,141, 2,212 | 40 | 784, 782, 847 | 429 | 2.8 | 1.5 |
| merchant-reservable, against PostgreSQL's merchant-interactive | 11,306, 10,350, 10,708 | 11 | | | 14 | 10 |
| a point read, by 32 connections | 99,804, 97,870, 95,799 | | 131,897, 133,522, 135,102 | | 0.73 | 0.5 |

So PostgreSQL was the faster at whatever went a statement at a time, unless the row was hot. **The lead on a hot row came from a shortcut that has been
[removed](early-lock-release.md)**, and `merchant-interactive` is now slower than these runs of PostgreSQL. `interactive` met its target by less than its runs
differed. PostgreSQL's merchant was not tried with fewer clients, which suit it a little better. The point read is pgbench selecting a random account by its key, and checks only the key that comes back.

With `LEDGERLINE_THREADS=2` in place of the 5 that each coordinator gets here, `guarded` is level (26,515, 25,440, 23,740), and `interactive` falls to 0.49 of
PostgreSQL (9,015, 8,477, 8,864).

**With many clients**: 8 data nodes and 6 coordinators. Each multiple is of PostgreSQL's better median, at 64 or 256 clients.

| script | system | clients | each run, /s | p99 ms | multiple | target |
|---|---|---|---|---|---|---|
| guarded | Ledgerline | 1,024 | 61,046, 57,865, 53,698 | 39 | 2.3 | 2.5, **missed** |
| | PostgreSQL | 256 | 24,119, 25,916, 25,023 | 38 | | |
| idempotent | Ledgerline | 1,024 | 61,732, 57,270, 57,329 | 40 | 2.2 | 2 |
| | PostgreSQL | 64 | 24,454, 24,810, 24,294 | 5.1 | | |
| | | 256 | 26,515, 25,923, 26,017 | 35 | | |
| orm | Ledgerline | 1,024 | 19,521, 17,316, 19,858 | **158** | 1.3 | 1.5, **missed** |
| | | 512 | 17,911, 14,447, 16,646 | **63** | 1.1 | |
| | PostgreSQL | 256 | 15,204, 15,340, 15,590 | 43 | | |
| ledger | Ledgerline | 1,024 | 35,484, 35,482, 39,546 | 49.5 | 2.7 | 1.5 |
| | | 512 | 32,574, 33,679, 33,324 | 24 | 2.5 | |
| | PostgreSQL | 64 | 13,168, 12,445, 13,559 | 15 | | |
| | | 256 | 13,481, 12,181, 13,341 | 83 | | |
| merchant-guarded | Ledgerline | 1,024 | 42,910, 38,275, 44,944 | 42 | 42 | 20 |
| merchant-reservable | Ledgerline | 512 | 23,813, 21,888, 24,188 | 43 | 30 | 10 |

No run of `orm` at these sizes kept its p99 within 50 ms. Neither miss was profiled. PostgreSQL's merchant had 64 clients.

**What security costs, and what was lost.** 1,024 clients, 8 data nodes and 6 coordinators. `6fa9691` is from before security and the work on these forms.

| script | `6fa9691`, /s | security off | change | security on | its cost |
|---|---|---|---|---|---|
| pipelined | 82,287, 79,853, 79,820 | 69,608, 57,845, 71,129 | **-13%** | 66,264, 62,305, 65,221 | 6% |
| guarded | 55,784, 55,568, 53,440 | 63,854, 60,912, 63,955 | +15% | 61,046, 57,865, 53,698 | 9% |
| merchant | 57,511, 57,082, 57,088 | 44,391, 40,263, 43,826 | **-23%** | 46,280, 43,043, 37,255 | 2% |

**`pipelined` and `merchant` were to lose nothing, and both lost**, in every turn. With security off, their CPU for each transfer rose from 252 to 282 µs
and from 255 to 286. Which change costs this was not isolated. It is not mainly [the commit in one durable round](one-durable-round.md), since removed.
On another such machine, in turn with its parent and with security off, that made 60,780, 64,309 and 67,104 pipelined transfers a second
to 63,504, 69,137 and 63,874, and 43,532, 45,366 and 47,078 merchant to 42,231, 51,436 and 49,154: level, and 8% lower within the noise.

By the medians security costs under its 10%, but turn by turn it ranges from a gain of 8% to a cost of 16%, so these runs cannot say more. The host was
busier during Ledgerline's second turn. Every p99 in this table is at most 43 ms.

TPC-C, an open loop and PostgreSQL without standbys were not run again.

```sh
export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 && ./dev build
compare='bench/compare --accounts 1000000 target/release/ledgerline'
$compare postgres-2 --seconds 5 --data-nodes 3 --coordinators 2 --clients 64 --postgres-clients 64 \
    --scripts pipelined,guarded,interactive,orm,merchant-guarded,merchant-interactive
$compare --seconds 5 --data-nodes 3 --coordinators 2 --clients 64 --scripts merchant-reservable
$compare postgres-2 --seconds 7 --clients 1024,512 --scripts guarded,idempotent,orm,merchant-guarded,ledger
$compare --seconds 7 --security on,off --scripts pipelined,guarded,merchant
```

## One machine, before security

These figures are of older code, which was faster at `pipelined` and `merchant`. They have 4 million accounts and runs of 12 s. At `6cd04a5`, with up to 10 data nodes and
7 coordinators, and from 840 to 1,280 clients, the medians of three runs were:

| script | Ledgerline, /s | PostgreSQL, two standbys | PostgreSQL, alone |
|---|---|---|---|
| pipelined | 90,761 | 27,587 | 42,853 |
| interactive | 40,111 | 23,507 | 28,632 |
| merchant | 61,758 | 1,021 | 2,859 |

**In an open loop the same ratios miss the 50 ms.** On another such machine, with the code of `cb2405f`, PostgreSQL with two
standbys made 23,435 pipelined transfers a second and Ledgerline 75,052. Then `measure --rate` offered:

| | offered, /s | clients | p50 ms | p99 ms |
|---|---|---|---|---|
| pipelined, 3 times PostgreSQL | 70,305 | 1,600 | 15 to 26 | **344, 215, 224, 181** |
| | 64,000, and 58,000 | 1,600 | 15, 17 | **197, 184** |
| interactive, 1.5 times | 31,938 | 980 | 17 | **65**, 50 |

Every rate was held. In runs of 12 to 25 s, p99 is the first quarter of a second, when all the clients connect while their
schedule runs. There were also bursts of up to 300 ms every few seconds, when all ten stores flushed at once.
[Flushes are now staggered](flushes.md). At 66,000 a second, leaving out the two seconds in which clients connect, that
took p99 from 68, 73, 90 and 249 ms to 26 and 39. At 70,000 a second, `d198928` gave 25, 35 and 45 ms; with those two seconds, about 200.

By the project's own workload, as recorded by `5a974bd`, pipelined, in a closed loop for 10 s, with 10 data nodes, 7 coordinators and 1,280
clients against PostgreSQL's 256:

| | Ledgerline, /s | p99 ms | PostgreSQL with two standbys, /s | p99 ms |
|---|---|---|---|---|
| 1%/30% | 97,120, 89,724, 96,398 | 26, 31, 28 | 25,800, 27,398, 27,305 | 40, 38, 39 |
| `--skew zipf` | 96,852, 92,677, 99,455 | 26, 27, 27 | | |
| `--reads 4` | 33,085, 33,446, 35,768 | 25, 28, 25 | 18,909, 20,223, 20,434 | 46, 39, 40 |

The reads' own p99 is 17 ms, against PostgreSQL's 3.

```sh
ledgerline workload quillpay load --accounts 4000000
ledgerline workload quillpay run --clients 1280 --seconds 10 --skew zipf
ledgerline workload oracle --dir /tmp/bank --seconds 4     # 11.0, 11.6 and 12.1 million a second
bench/memory target/release/ledgerline --only idle
bench/memory target/release/ledgerline --only loaded --seconds 150
```

## Applications

The figures in the last section are from before joins, indexes and row locks, and these too are from before security. With that SQL the pipelined rate is level, but only with
[a build that optimises harder](whole-program.md), and the interactive rate is about 7% lower. On one machine, with 10 data nodes and
7 coordinators, the medians that `c325388` recorded were 89,513 and 32,892 a second, where PostgreSQL with two standbys, run afterwards, made 26,329 and 22,354:
3.4 and 1.47 times. The fleet was not run again.

A wallet with uuid keys and numeric money, which locks both accounts with `FOR UPDATE` and changes them with `RETURNING`, at
`READ COMMITTED`, in seven round trips. The same kind of machine, 4 million wallets, 8 data nodes and 7 coordinators, the code of
`42b91bf`. The systems took turns, and the books agreed after every run. The host was busy during the second turn.

| | clients | each run, /s | p99 ms |
|---|---|---|---|
| Ledgerline | 420 | 19,451, 13,238, 19,078 | 30, 50, 33 |
| | 700 | 23,072, 15,736, 22,247 | 43, **63**, 46 |
| PostgreSQL, two standbys | 64 | 14,731, 11,235, 15,615 | 8, 11, 7 |
| | 256 | 16,303, 12,896, 14,235 | 35, 44, 39 |

Reads through secondary indexes, by 64 clients, as recorded by `d198928`:

| | p50 ms at 100,000 rows | at 10 million |
|---|---|---|
| one entry, by a unique index | 0.87, 1.08, 0.90 | 0.87, 1.11, 0.91 |
| an account's latest 20 entries | 3.28, 3.57, 3.30 | 3.25, 3.96, 3.37 |

```sh
bench/wallet transfers target/release/ledgerline postgres-2 --seconds 8 --clients 420,700
bench/wallet reads target/release/ledgerline --seconds 5
```

**TPC-C is slower than on PostgreSQL.** A transaction is some 20 statements, and holds its warehouse's row while each makes a round
trip to a shard. Percona's sysbench-tpcc runs unmodified, and passes its consistency checks. With 2 warehouses and 16 terminals at
`READ COMMITTED`, on a machine busy with other work, it made 106, 108 and 103 transactions a second, against 382, 407 and 335 on PostgreSQL
with two standbys, as recorded by `d198928`. [go-tpc](../bench/tpcc/README.md) runs through a small adapter.

## Separate machines

**These runs predate the fixes, and could not be repeated.** A whole transfer now takes 12 hops where it took 8 here, so expect a longer latency.

40 million accounts; 64 data nodes of 4 cores, 16 coordinators of 8, 3 oracles of 2, and 16 load machines of 4, with TLS and SCRAM. The code
was `74163c5` with the pacing of `cc30bb7`, built with thin LTO. Traffic is tunnelled. Beside the first run, `stall-probe` found a bare round trip
to take 4.7 ms at the median, 9.7 at p99, 13 at p99.9 and 65 at worst. Each figure is one run. The runs with 8 coordinators leave out two machines that
earlier trials had shown to be slow.

| style | coordinators | load | for | commits/s | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|---|---|
| returning | 8 | 150,000/s | 330 s | 149,611 | 27 | **67** | 102 |
| idempotent | 8 | 150,000/s | 20 s | 149,407 | 25 | 45 | 66 |
| returning | 8 | 16,384 clients | 20 s | 262,932 | 61 | 108 | 223 |
| interactive | 16 | 16,000/s | 20 s | 15,926 | 40 | **136** | 165 |
| interactive | 16 | 16,384 clients | 20 s | 128,290 | 121 | 270 | 352 |
| interactive | 8 | 12,288 clients | 20 s | 78,203 | 155 | 301 | 387 |
| orm | 16 | 8,000/s | 20 s | 7,967 | 40 | **107** | 134 |
| orm | 16 | 16,384 clients | 20 s | 101,843 | 155 | 324 | 420 |

All 12 audits were exact, and took from 0.37 to 0.80 s. Afterwards every account agreed with the ledger's 64 million postings. One load machine's 3.8 million
acknowledged transfers were looked for, and all were found. `returning` and `idempotent` stand in for the script `guarded`, which is not a right transfer when its guard fails.

**A statement at a time cannot meet 50 ms on this network.** Its 22 or 26 hops took 40 ms at the median under a light load, and are now 28 or 44. The long run's miss was not profiled.

With every transfer paying one account a statement at a time, pgbench made 222 a second with 8 clients. With the column declared reservable it made 8,838 with
1,024 clients, at a p99 of 398 ms. Those ran for 8 s, on a million accounts, from one load machine.

On the same machines `6fa9691`, which has no TLS, made 295,000 pipelined transfers a second from 16,384 clients, and `74163c5` 262,000 while a
reconciliation ran beside it. At 150,000/s the old code's p99 was from 44 to 68 ms, by load machine. So these machines were much slower than those of the next section.

```sh
# On each of the 16 load machines, after the load below:
ledgerline workload quillpay run --host qK --style returning --rate 9375 --clients 768 --seconds 330 --start-at T \
    --audit-seconds 960 --first-audit-seconds $((30 + 60 * K)) --json > K.json
```

## Separate machines, before security

**These runs too predate the fixes, and could not be repeated.**

40 million accounts; 64 data nodes of 4 cores, 8 coordinators of 8, 3 oracles of 2, and 8 load machines
of 4, each driving one coordinator over 1,536 connections. Data nodes and coordinators had `--memory 4GiB`.
Processors differ twofold between machines, and traffic is tunnelled, which takes about a core of each
coordinator. The code was `4f8a163`, with a few lines added to log slow calls.

**Ten minutes at 150,000/s**, open loop: 89,776,764 commits and 223,236 declines, with p50 17.9 ms, p99
40.2 ms and p99.9 836 ms. Afterwards every account and every acknowledged transfer was reconciled.

The ten audits were exact, and took 0.33 s at the median and 0.49 s at worst. p99 was 32 ms in the median second.
In the audits' seconds it was 30 to 37 ms eight times, 60 once, and once 1,458, in a stall of the kind below at a
coordinator that was not the auditor's.

![Latency against load](latency-against-load.svg)

| offered, /s (8 to 10 s each, but for 150,000) | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|
| 50,000 | 16 | 31 | 108 |
| 100,000 | 18 | 32 | 737 |
| 150,000 | 18 | 40 | 836 |
| 200,000 | 19 | 109 | 414 |
| 250,000 | 20 | 35 | 71 |
| 300,000 | 21 | 43 | 78 |
| closed loop, 16,384 clients: 514,595 | 29 | 70 | 110 |
| the baseline, closed loop, 8,192 clients, on other machines with data nodes of 2 cores: 79,288 | 82 to 116 | 129 to 177 | |
| interactive, from the load machines, closed loop: 113,890 | 99 | 234 | 358 |
| interactive, from the coordinators' machines, closed loop: 117,914 | 54 to 94 | 85 to 150 | |

So at `4f8a163` the number that matters was **150,000 a second over ten minutes, and 300,000 over ten seconds**. The ceiling was about
510,000, and the coordinators set it: each carried 46,000 to 74,000, much the same ones were slow in every run,
16 data nodes alone carry 12,000 each, and the oracle's primary used an eighth of a core. Whether a coordinator's
2,048 turns or its threads give out first was not separated.

**Why p99.9 is missed.** In 90 of the 600 seconds some coordinator's p99 was over 120 ms, and the longest wait was 1.8 s.
In all that time no task ran for 30 ms at a stretch, and no write to a log took that long. One shard held an election.
The slow calls mostly lay between one pair of machines, or were all those of one machine. Of the coordinators' 42,787
TCP retransmissions, 99.7% were reported as duplicates, so packets were being held, not lost. We put it down to the
tunnels, but ran no probe without the database. It does not grow with load. Next to try: send a late request again
by way of a follower.

**Why interactive is missed.** With the load on them, the coordinators' machines were out of CPU, and the tunnel had about
a core of each. A fourth thread made it slower (100,000/s, or 113,000 with half the budget of frames), and so did twice
that budget (94,000). Next to try: hand interactive statements to one set of links, as blind transactions are.

```sh
ledgerline workload quillpay load --host q1:5433,q2:5433,... --accounts 40000000
# On load machine K of 8, counted from 0:
ledgerline workload quillpay run --host qK:5433 --rate 18750 --clients 1536 --seconds 600 --start-at T \
    --audit-seconds 480 --first-audit-seconds $((30 + 60 * K)) --json > K.json
ledgerline workload quillpay merge *.json
ledgerline workload quillpay verify
```

## Adding machines

The same machines, with the code of `50c74c4`. Each figure is one run. **They predate the fixes, and could not be repeated.**

![Rate against the number of data nodes](scaling.svg)

| data nodes, coordinators | transfers/s | of the rate at 8, in proportion | p99 ms | the primary's CPU |
|---|---|---|---|---|
| 8, 1 | 76,836 | | 42 to 69 | |
| 16, 2 | 165,080 | 107% | 49 | 6% of a core |
| 32, 4 | 291,102 | 95% | 57 | 9% |
| 64, 8 | 508,097 | **83%** | 62 | 12% |

Each has 625,000 accounts to a data node and 2,048 clients to a coordinator, in a closed loop for 14 s, by the commands
above without `--rate`. The rate at 8 is the mean of eight such clusters, run side by side on the machines of the
64, one of which had been replaced. They gave from 51,197 to 91,150, and against the fastest alone the 64 reach 70%.

| `bench/reshape`, with 8 coordinators, 20 million accounts and 97,000 transfers/s | |
|---|---|
| **16 data nodes become 32**, at half their peak | at rest 14 s after they joined, by 16 splits |
| the worst node from the mean | work 4.3%, data 0.2% |
| p99 before, meanwhile, after | 49, 51 and 32 ms; 123 in the worst second of the copy |
| the ceiling before and after | 194,552 and 357,340/s: 1.84 times |
| **Then one machine is destroyed** | three copies again after 67 s, of which 60 are `--replace-after` |
| the longest transfer; p99 over two minutes | 1.3 s; 30 ms |
| in both | no transfer retried or failed, 28 of 28 audits exact, every account reconciled |

Only 1 GB was copied. At the default 32 MiB/s from each node, a shard of 8 GB would take minutes.

**A thousand data nodes**, ten to each of 100 machines (`bench/crowd`), formed in 9.5 s. They carried 10,000 transfers a
second for 110 s at a p99 of 35 ms, and a machine was destroyed meanwhile. The longest transfer took 2.7 s, none failed,
22 of 22 audits were exact, its ten nodes were replaced, and the books agreed.

| idle, each second | 64 data nodes | 1,000 |
|---|---|---|
| a data node: packets sent, received | 109, 106 | 106, 105 |
| a data node: CPU | 6.8 ms, on another machine | 5.7 ms |
| the map's leader: packets sent, received | 228, 380 | 903, 1,503 |
| the map's leader: CPU | 13 ms | 21 ms |
| the primary: CPU | 3 ms | 12 ms |

**What would limit 1,000 machines** is a coordinator's packets. A transfer needs about four frames unless they are
shared, and a coordinator sends 10,000 a second. With 64 peers each link's slot comes every 6 ms. With 900 it would come
every 90 ms, so a coordinator could keep within 50 ms only up to about 2,500 transfers a second, and 110 of them
would give no more than 64 data nodes do now. The data nodes could carry 10 million. The cure is a relay in each rack,
so that a coordinator has tens of peers. The primary, at 1% of a core for each coordinator, would be next.

**10,000 machines** are refused: the map holds 4,096 nodes and 8,192 shards. Past that, its leader would hear from
each node every 20 s, and timestamps would need relays too. Both paragraphs are arithmetic, not measurement.

## History and size

Each on one otherwise idle machine of 8 cores, with three data nodes and the code of `50c74c4`, from before the fixes. Costs are ratios to a
fresh cluster's that takes turns with the aged one: CPU, and latency in brackets. The target is 1.2.

| | | point read | transfer | audit |
|---|---|---|---|---|
| 1 billion versions written | at once | 1.04 (1.01) | 0.97 (1.01) | 0.93 (0.93) |
| | at rest | 0.98 (0.99) | 1.00 (0.96) | 1.02 (1.00) |
| 100 million pinned by an old snapshot | at once | **1.38** (0.95) | 1.02 (0.98) | 1.07 (1.07) |
| | at rest | 1.12 (1.12) | 1.01 (0.98) | 0.98 (0.96) |

While the billion were written, with a retention of 30 s, the disk levelled off below 5.7 GB, and at rest it fell to 1.1.
The old snapshot was exact, but its audit took 7.7 s, where a fresh one takes 0.05. The one miss is probably
compaction catching up; it was not profiled.

A single COPY of 40 million rows took 58 s, with no node above 347 MiB of its 1,024
([journal](large-statements.md)). Nodes with `--memory 256MiB` and 2.6 GiB of files each peaked at 214 MiB, and
ran 7,587 transfers a second against 7,810 with 4 million accounts ([journal](memory.md)). That was on a busy
machine whose kernel could cache the files, so it does not show a rate bound by the disk.

```sh
bench/history target/release/ledgerline written --versions 1e9
bench/history target/release/ledgerline pinned --versions 1e8
bench/memory target/release/ledgerline --only large --rate 200
bench/memory target/release/ledgerline --memory-mib 256 --only outgrown --seconds 90
```

# 0.3.0 beside PostgreSQL: every run

The new build is `e47efd17` and the old `c5f4d421`, on 8 January 2027. One 32-core AMD EPYC, pgbench included;
3 data nodes, 1 coordinator, TLS, 4 million accounts. Both binaries have thin LTO (not `--dist`). Three rounds of:

    bench/compare $OLD --runs 1 --scripts idempotent,guarded --clients 1024 --seconds 10
    bench/compare postgres-2 --runs 1 --scripts idempotent,guarded,function,guarded:16,interactive,orm,merchant-guarded,merchant-interactive,ledger,wallet,wallet-fee --postgres-clients 64,256 --seconds 4
    bench/compare $NEW --runs 1 --scripts idempotent,guarded,function,ledger,wallet --clients 1024 --seconds 10
    bench/compare $NEW --runs 1 --scripts guarded:16,interactive,orm,merchant-guarded,merchant-interactive,wallet-fee,wallet-reservable --clients 256 --seconds 4
    bench/compare $NEW --runs 1 --scripts idempotent,interactive,orm,ledger,wallet --clients 64 --seconds 4

$OLD and $NEW are each checkout's `$PWD/target/release/ledgerline`; bench/compare is always the new one's.

## The new build

| script | clients | runs, in order | median /s | worst p99 ms | CPU µs | slowest audit s | all right | × PostgreSQL (its clients) |
|---|---|---|---|---|---|---|---|---|
| idempotent | 1024 | 85,160 / 78,850 / 79,967 | 79,967 | 24.7 | 221 | 0.16 | yes | 3.15 (256) |
| guarded | 1024 | 77,636 / 71,113 / 76,451 | 76,451 | 25.2 | 235 | 0.16 | yes | 3.10 (256) |
| function | 1024 | 51,235 / 47,456 / 51,123 | 51,123 | 34.8 | 376 | 0.21 | yes | 2.15 (256) |
| ledger | 1024 | 49,162 / 47,019 / 49,419 | 49,162 | 37.3 | 400 | 0.21 | yes | 3.71 (64) |
| wallet | 1024 | 38,483 / 36,544 / 38,920 | 38,483 | 53.8 | 528 | 0.25 | yes | 3.65 (64) |
| guarded:16 | 256 | 162,100 / 159,104 / 150,427 | 159,104 | 113.0 | 120 | 0.15 | yes | 6.96 (64) |
| interactive | 256 | 16,409 / 15,439 / 16,143 | 16,143 | 28.6 | 1,137 | 0.20 | yes | 0.83 (256) |
| orm | 256 | 11,336 / 10,079 / 11,043 | 11,043 | 46.2 | 1,659 | 0.18 | yes | 0.74 (256) |
| merchant-guarded | 256 | 41,918 / 38,157 / 42,844 | 41,918 | 13.4 | 396 | 0.21 | yes | 45.96 (64) |
| merchant-interactive | 256 | 232 / 219 / 261 | 232 | 1,289.4 | 22,573 | 0.11 | yes | 0.31 (64) |
| wallet-fee | 256 | 2,451 / 1,870 / 3,420 | 2,451 | 1,858.2 | 2,550 | 0.13 | yes | 3.55 (64) |
| wallet-reservable | 256 | 22,269 / 20,158 / 22,262 | 22,262 | 21.1 | 835 | 0.15 | yes | 32.26 (64, wallet-fee) |
| idempotent | 64 | 16,276 / 14,694 / 16,722 | 16,276 | 10.9 | 1,113 | 0.12 | yes | 0.65 (64) |
| interactive | 64 | 8,714 / 7,342 / 8,615 | 8,615 | 15.3 | 2,181 | 0.16 | yes | 0.49 (64) |
| orm | 64 | 6,738 / 5,375 / 6,555 | 6,555 | 19.7 | 2,890 | 0.15 | yes | 0.48 (64) |
| ledger | 64 | 14,607 / 12,150 / 13,592 | 13,592 | 10.4 | 1,413 | 0.13 | yes | 1.03 (64) |
| wallet | 64 | 12,915 / 11,214 / 12,559 | 12,559 | 11.4 | 1,530 | 0.15 | yes | 1.19 (64) |

## The old build

| script | clients | runs, in order | median /s | worst p99 ms | CPU µs | slowest audit s | all right | × PostgreSQL (its clients) |
|---|---|---|---|---|---|---|---|---|
| idempotent | 1024 | 40,625 / 36,711 / 32,658 | 36,711 | 106.6 | 268 | 0.91 | yes | 1.44 (256) |
| guarded | 1024 | 35,960 / 32,960 / 29,313 | 32,960 | 141.8 | 318 | 0.88 | yes | 1.34 (256) |

## PostgreSQL

| script | clients | runs, in order | median /s | worst p99 ms | CPU µs | slowest audit s | all right |
|---|---|---|---|---|---|---|---|
| idempotent | 64 | 25,097 / 25,072 / 21,795 | 25,072 | 5.9 | 488 | 0.28 | yes |
| idempotent | 256 | 25,591 / 25,425 / 23,886 | 25,425 | 38.4 | 620 | 0.31 | yes |
| guarded | 64 | 24,292 / 23,961 / 22,410 | 23,961 | 5.6 | 527 | 0.26 | yes |
| guarded | 256 | 24,783 / 24,663 / 22,036 | 24,663 | 38.0 | 654 | 0.32 | yes |
| function | 64 | 23,089 / 23,299 / 21,731 | 23,089 | 5.9 | 557 | 0.28 | yes |
| function | 256 | 24,038 / 23,816 / 21,397 | 23,816 | 41.2 | 714 | 0.38 | yes |
| guarded:16 | 64 | 23,003 / 22,876 / 20,765 | 22,876 | 79.7 | 478 | 0.26 | yes |
| guarded:16 | 256 | 18,478 / 17,476 / 16,620 | 17,476 | 378.1 | 687 | 0.29 | yes |
| interactive | 64 | 17,634 / 17,705 / 16,257 | 17,634 | 7.3 | 795 | 0.27 | yes |
| interactive | 256 | 19,545 / 20,056 / 18,352 | 19,545 | 41.4 | 934 | 0.54 | yes |
| orm | 64 | 13,604 / 13,839 / 13,051 | 13,604 | 10.1 | 1,059 | 0.28 | yes |
| orm | 256 | 14,935 / 15,244 / 14,162 | 14,935 | 47.4 | 1,264 | 0.51 | yes |
| merchant-guarded | 64 | 901 / 912 / 912 | 912 | 408.9 | 4,837 | 0.20 | yes |
| merchant-guarded | 256 | 727 / 832 / 678 | 727 | 1,363.2 | 9,659 | 0.20 | yes |
| merchant-interactive | 64 | 754 / 782 / 684 | 754 | 533.6 | 5,483 | 0.20 | yes |
| merchant-interactive | 256 | 635 / 654 / 591 | 635 | 2,009.3 | 10,465 | 0.20 | yes |
| ledger | 64 | 13,213 / 13,324 / 13,242 | 13,242 | 13.8 | 915 | 0.27 | yes |
| ledger | 256 | 13,654 / 13,211 / 12,486 | 13,211 | 80.0 | 1,191 | 0.30 | yes |
| wallet | 64 | 11,154 / 10,348 / 10,556 | 10,556 | 20.7 | 1,322 | 0.28 | yes |
| wallet | 256 | 4,716 / 4,536 / 4,435 | 4,536 | 207.0 | 2,044 | 0.21 | yes |
| wallet-fee | 64 | 737 / 690 / 657 | 690 | 625.9 | 5,592 | 0.18 | yes |
| wallet-fee | 256 | 605 / 541 / 499 | 541 | 2,917.1 | 11,170 | 0.19 | yes |

## What it shows

The target was ten times PostgreSQL, at 60 µs. The rate doubled because more cores work, and the CPU of a transfer fell only by a sixth.
The single threads did get cheaper ([batches](batches.md), [templates](templates.md)). But twelve shards make smaller batches than three, and each message now crosses more threads ([cores](cores.md)).
So whatever is bound by latency lost ground: 64 connections, and anything sent a statement at a time.

## Cautions

- Runs this short are not sustained rates. pgbench spends about 4 s logging 1,024 clients in, which the CPU column counts and the rate does not.
- For that reason, `used_each` from `bench/compare` was too low wherever the journal quotes it: by about two fifths for 1,024 clients and 10 s, and a tenth for 45 s. It now divides by the transfers that committed.
- PostgreSQL's best is the better of 64 and 256 clients, whatever its p99. The p99 of `guarded:16` is that of a whole pipeline.
- Scripts in one command share a load, so later ones see larger tables.
- The new build's second round waited 28 s for the host's processors, and the old build's rate fell by a fifth over the rounds.

## Release 0.4.0

The same method, in three rounds, with every answer right. The host kept the processors waiting for 29 to 54 s in each run of the first two rounds, and for 3 to 7 s in the third. Release 0.3.0 was not run beside it.

| transfers a second, and p99 ms | connections | first | second | third |
|---|---|---|---|---|
| `idempotent` | 1,024 | 65,956, 32 | 42,136, 46 | 87,109, 25 |
| | 2,048 | 85,601, 45 | 98,763, 43 | 110,277, 36 |
| PostgreSQL | 64 | 16,782, 8 | 21,583, 8 | 22,599, 6 |
| | 256 | 19,313, 49 | 22,655, 40 | 25,680, 36 |
| `interactive` | 256 | 17,843, 26 | 16,860, 26 | 19,349, 28 |
| PostgreSQL | 64 | 12,005, 10 | 14,224, 8 | 17,728, 7 |
| | 256 | 15,716, 43 | 14,241, 48 | 20,585, 33 |

Much of the rise from 3.1 times PostgreSQL to 4.4 comes of doubling the connections: 0.3.0 once made 91,000 a second with 2,048.

## As the manual of 0.4.0 gave them

Measured on one machine with 32 cores of AMD EPYC: 3 data nodes, 1 coordinator, default settings, TLS, thin LTO, 4 million accounts and an audit each second.
Stock pgbench ran [each form of the transfer](../bench/quillpay/README.md) in a closed loop, in turn with PostgreSQL 15 and two synchronous standbys.
Each rate is the median of three runs: of 18 s with 2,048 connections, 10 s with 1,024, and otherwise 4 s. The journal has [each run](beside-postgresql.md).

On 0.4.0, with a host that was noisy in two runs of the three:

| script | what it is | connections | transfers/s | slowest and fastest run | worst p99 ms | times PostgreSQL |
|---|---|---|---|---|---|---|
| `idempotent` | one `WITH` statement | 2,048 | 98,763 | 85,601; 110,277 | 45 | 4.4 |
| | | 1,024 | 65,956 | 42,136; 87,109 | 46 | 2.9 |
| `interactive` | a statement at a time | 256 | 17,843 | 16,860; 19,349 | 28 | 1.1; 0.94 in the quiet run |

On `e47efd17`, shortly before 0.3.0, with an idle host:

| script | what it is | connections | transfers/s | worst p99 ms | times PostgreSQL |
|---|---|---|---|---|---|
| `idempotent` | | 64 | 16,276 | 11 | 0.65 |
| `guarded` | a pipeline with guards and `RETURNING` | 1,024 | 76,451 | 25 | 3.1 |
| `guarded:16` | 16 of those in each pipeline | 256 | 159,104 | 113, for all 16 | 7.0 |
| `function` | one call of a PL/pgSQL function | 1,024 | 51,123 | 35 | 2.1 |
| `ledger` | a pipeline that also writes two numbered entries | 1,024 | 49,162 | 37 | 3.7 |
| | | 64 | 13,592 | 10 | 1.0 |
| `wallet` | that, with a currency and an outbox | 1,024 | 38,483 | 54 | 3.6 |
| | | 64 | 12,559 | 11 | 1.2 |
| `wallet-fee` | `wallet`, all adding to one total | 256 | 2,451 | 1,858 | 3.6 |
| `wallet-reservable` | the same, with that total reservable | 256 | 22,262 | 21 | 32 |
| `interactive` | | 64 | 8,615 | 15 | 0.49 |
| `orm` | `FOR UPDATE`, and then the new balances | 256 | 11,043 | 46 | 0.74 |
| | | 64 | 6,555 | 20 | 0.48 |
| `merchant-guarded` | `guarded`, all paying one account | 256 | 41,918 | 13 | 46 |
| `merchant-interactive` | `interactive`, all paying one account | 256 | 232 | 1,289 | 0.31 |

Beside 64 connections PostgreSQL has 64 too, and otherwise the better of 64 and 256. **On an idle host it is the faster at whatever goes a statement at a time.**
An `idempotent` transfer costs the servers 174 µs of CPU with 2,048 connections, against PostgreSQL's 612.

```sh
./dev build
bench/compare target/release/ledgerline --clients 2048 --seconds 18 --threads 8 --scripts idempotent
bench/compare target/release/ledgerline --clients 1024 --seconds 10 --scripts idempotent,guarded,function,ledger,wallet
bench/compare target/release/ledgerline postgres-2 --clients 64,256 --seconds 4 --scripts idempotent,guarded:16,interactive,orm
```

`./dev build --dist`, which the packages use, is about 9% faster than this build.

| what | result | measured on | method |
|---|---|---|---|
| a queue with `SKIP LOCKED` | 1,424 to 1,667 claims a second. **PostgreSQL with two standbys made 3,694 to 4,610** | 0.2.0 | 16 workers, batches of ten, three runs of 3 s each on 32 idle cores |
| a feed and a following backup | cost 19%, 7% and 2% in three runs. The feed's lag had a p99 of 0.32 s at 92,000 transfers a second, and **1.5 s at 100,000** | 0.4.0 | `bench/feed BINARY --style idempotent --seconds 8 --clients 2048`, 32 cores ([journal](change-feed.md)) |
| 40 million accounts, with `idempotent` at full load | 61,767 transfers a second at a p99 of 36 ms; the slowest of 28 audits took 0.75 s | 0.3.0 | `bench/compare BINARY --scripts idempotent --accounts 40000000 --seconds 45`, one run, 32 cores ([journal](rows-in-memory.md)) |

### Everyday queries

One run of a release build, with `--seconds 0.15`, on a quiet machine of 32 cores that held all seven nodes and PostgreSQL. A ratio is our time over PostgreSQL's. Every answer agreed.

| suite | geometric mean of the ratios | of the reports | slow |
|---|---|---|---|
| `wallet`, 150,000 transfers | 1.47 | 0.50 | a deep page by offset: 17 ms against 1.5 |
| `wallet`, 1.5 million | 1.33 | 0.37 | the same: 15 against 0.8; a day's totals: 12 against 2.2 |
| `tpch`, scale 1 | 1.14 | 1.14 | Q7: 2.4 s against 0.28 |

The mean hides two kinds of task. Small reads take 0.5 to 3 ms, which is 2 to 12 times PostgreSQL's time, and the reports make up for them.
Reconciling 100,000 wallets with 3 million postings takes 0.25 s in any of four forms, against 0.8 to 3.0 s. Nine of the 28 reports are less than twice as fast as PostgreSQL's at the larger size.
The planner was tuned on these tasks, so others may fare worse.

At 2,000 transfers a second, the p99 was 6.6 ms alone, and 15.7 ms while reports ran back to back.

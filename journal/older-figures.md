# Figures of earlier releases

The manual's page on performance had these until 0.5.0, since nothing newer had been measured. A reader could not tell which of them still held, so that page now has only figures of its own release.
Commits that are named by hash predate 0.1.0.

## One machine

| what | result | measured on | method |
|---|---|---|---|
| a queue with `SKIP LOCKED` | 1,424 to 1,667 claims a second. **PostgreSQL with two standbys made 3,694 to 4,610** | 0.2.0 | 16 workers, batches of ten, three runs of 3 s each on 32 idle cores |
| backing up 40 million accounts; restoring them | 5.1 s; 27 s. At half their peak, **the transfers' p99 rose from 60 ms to 105** | 0.4.0 | `bench/backup BINARY 40000000 12`, one run, 32 cores |
| the oracle's log of commits, alone | 5.4 million a second with 4 clients, and 6.1 with 8 | 0.3.0 | `cargo run --release -p oracle --example decisions -- FOLDER PORT`, one run each on 32 idle cores |
| 40 million accounts, with `idempotent` at full load | 61,767 transfers a second at a p99 of 36 ms; the slowest of 28 audits took 0.75 s | 0.3.0 | `bench/compare BINARY --scripts idempotent --accounts 40000000 --seconds 45`, one run, 32 cores |
| [TPC-C](../bench/tpcc/README.md) | 106 transactions a second, against PostgreSQL's 382 | `d198928` | 2 warehouses, 16 terminals |
| TLS and SCRAM | cost 2% to 9% | `74163c5` | `bench/compare --security on,off` |
| timestamps alone | 11.6 million a second | `5a974bd` | `ledgerline workload oracle --dir DIR --seconds 4`, 32 cores |
| a read by a unique index; of an account's latest 20 entries | p50 0.9 ms; 3.4 ms, at 100,000 rows or 10 million | `d198928` | `bench/wallet reads BINARY --seconds 5`, 64 clients, 32 cores |
| one `COPY` of 40 million rows | 58 s, with no node above 347 MiB | `50c74c4` | `bench/memory BINARY --only large --rate 200`, 8 cores |
| a read, a transfer and an audit after a billion versions | at most 1.04 times a fresh cluster's cost; the disk levelled off below 5.7 GB | `50c74c4` | `bench/history BINARY written --versions 1e9`, 8 cores, 30 s of retention |
| the same, with 100 million versions kept by an old snapshot | at most 1.12 times at rest, and a read's CPU 1.38 times just after. The old snapshot's audit took 7.7 s | `50c74c4` | `bench/history BINARY pinned --versions 1e8`, 8 cores |
| memory | an idle node 23 MiB; an idle connection 11 KiB; a loaded node 486 of its 1,024 MiB | `830efb6` | `bench/memory BINARY --only idle`, and `--only loaded --seconds 150` |
| data of ten times `--memory` | 214 of 256 MiB resident | `50c74c4` | `bench/memory BINARY --memory-mib 256 --only outgrown --seconds 90` |

Two were measured again on 0.5.0. An idle node has grown from 23 MiB to about 50, which was not traced. The queue of `bench/queries/everyday`, which is not the load above, took 0.8 times PostgreSQL's time.

## Many machines

On quieter machines, an earlier build of 0.5.0 made 248,785 a second in a closed loop. A trial build before 0.4.0 made 837,853 on 256 data machines, at a p99 of 243 ms.

On `50c74c4`, without TLS and on faster machines:

| what | result | method |
|---|---|---|
| 8, 16, 32 and 64 data nodes | 76,836, 165,080, 291,102 and 508,097 transfers a second, at a p99 of 42 to 69 ms | the same without `--rate`, for 14 s, with a coordinator and 2,048 clients to each 8 data nodes |
| 16 data nodes become 32, under load | even after 14 s, with p99 level and the ceiling 1.84 times higher | `bench/reshape`, which copied 1 GB |
| a machine is destroyed, under load | three replicas again after 67 s; the longest transfer took 1.3 s | `bench/reshape` |
| 1,000 data nodes on 100 machines | formed in 9.5 s, and carried 10,000 transfers a second at a p99 of 35 ms while a machine was destroyed | `bench/crowd` |

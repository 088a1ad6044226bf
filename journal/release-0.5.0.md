# The one-machine runs of 0.5.0

[Performance](../docs/performance.md) has the figures and 0.5.0's commands, and `bench/results.tsv` every run of the transfers. All 165 were right. Each round also ran:

    bench/compare postgres-2 --runs 1 --threads 8 --seconds 3 --scripts idempotent,guarded,guarded:16,pipelined,function,interactive,orm,merchant-guarded,merchant-interactive,ledger,wallet,wallet-fee
    bench/compare $OLD --runs 1 --threads 8 --seconds 5 --clients 512 --scripts idempotent,guarded,pipelined,interactive@256,orm@256,merchant-guarded,merchant-interactive@64,ledger@256,wallet@256
    bench/compare $BASELINE --runs 1 --threads 8 --seconds 5 --clients 256 --security off --scripts pipelined,interactive

$OLD is `c5f4d421` and $BASELINE `b7cde38`, both with thin LTO, 3 data nodes and 1 coordinator. That is not their best shape: 0.1.0 was nearly twice as fast with 14 nodes. Their connections were not tuned.

## What to allow for

- **The host.** The machine's processors waited for the host's for 19, 82 and 1,133 s in the three rounds, of about 420 s each. They waited 277 s in the next 490, which held the queue, the reads, 40 million accounts and the wallet's queries.
  In the third round `idempotent` ran before the trouble and PostgreSQL during it. The ratio of their medians, 5.1, would flatter us, so the multiples leave that round out.
- **`guarded:16` made 145,000, where [a steady window had shown 231,000](what-limits-one-machine.md).** These runs last 4 s with no warming up, and their p99 was over 150 ms. The same method gave 159,000 on 0.3.0. Whether the start explains it all was not found out.
- **`function`** went from 2.1 times PostgreSQL on 0.3.0 to 3.3 with the same 1,024 connections, and 3.9 with 2,048. Just before [its templates](templates.md#routines) it cost 286 µs under perf, and now 217. The two were not raced in turn.
- `idempotent` with 2,560 connections made 119,171, 99,697 and 98,369, at a p99 of 42 to 58 ms. That is no better than with 2,048.

## What was not measured

- **TPC-C.** With 4 warehouses and 16 terminals, PostgreSQL made 40,880 to 41,606 new orders a minute. Its load took 87 s, and its check used up the rest of the time, so Ledgerline's turn never came.
- The wallet's queries at the larger size, and the transfers' p99 beside index builds, were cut off by their time limits. `bench/backup` was not started, nor a run of 30 minutes.

A rehearsal would have shown those times, but it was lost to the build: three checkouts each compiled RocksDB, and 0.1.0 links with fat LTO by default.
With one library between them, by `ROCKSDB_LIB_DIR`, all three build in under six minutes.

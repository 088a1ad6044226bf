# Rows that are not in memory

## The problem

With 40 million accounts, `idempotent` made 83,600 transfers a second at `--memory 4GiB` and 13,400 at 256 MiB. A row that the cache lacked was read from RocksDB on the serving thread,
so every request of that core waited behind it. The cache held only ranges of 16,000 rows. Busy accounts are scattered, one in a hundred, so it could not keep those either.

## Options

| question | option | verdict |
|---|---|---|
| where the wait goes | make `latest_stored` asynchronous | No. It has twenty callers, most of them between taking a lock and judging the row |
| | read on another thread only to warm RocksDB's block cache | No. The serving thread would pay for each lookup again, and with 21 MiB of block cache a block may be gone by then |
| | hand the rows to the request | No. Each verb would have to prove that they are still the newest, across locks, splits and changes of leader |
| | **fetch into the row cache, and then run the request unchanged** | Chosen. A fetch is only a hint, and the one place that can go stale is the cache, which sees every write |
| a write during a fetch | apply the later writes on top, as an extent's load does | More than one key needs |
| | **a lease on the key, which any write or clearing ends** | Chosen. The row has then just been written, so the store has it in memory anyway |
| which rows stay | smaller extents | No. With one busy row in a hundred, even 32 rows are mostly waste |
| | plain CLOCK | Not built. By arithmetic, 310,000 idle rows pass between two uses of a busy one, and the cache holds 150,000 |
| | **probation, and admission at the second reading** | Chosen |

RocksDB is built without io_uring, so one `MultiGet` reads its blocks one after another. Batches therefore have eight rows, and up to 32 run at once.

A read of many keys ends with its page. Fetching all of its keys would be quadratic for wide rows, so a fetch stops at 128 KiB, by the size of the table's latest rows.

## What it gains

20 million accounts, three data nodes, 256 clients of `idempotent` in a closed loop for 5 s, without LTO. Twelve cores were set aside on a very busy machine, so only the ratios mean anything. Each line is one run.
*Cold* means that the store's files were dropped from the kernel's cache five times a second. The *busy accounts* are 1,000 that other clients used 200 times a second meanwhile.

| build | `--memory` | kernel's cache | transfers/s | p99 ms | busy accounts' p99 ms | serving threads' µs |
|---|---|---|---|---|---|---|
| before | 256 MiB | warm | 5,072 | 94 | 83 | 188 |
| before | 256 MiB | cold | 2,679 | 163 | 694 | 371 |
| **fetches** | 256 MiB | warm | 6,840 | 74 | 68 | 224 |
| **fetches** | 256 MiB | cold | 7,738 | 52 | 44 | 242 |
| fetches, without first trying the block cache in place | 256 MiB | warm | 9,116 | 42 | 40 | 179 |
| the same | 256 MiB | cold | 7,585 | 52 | 46 | 221 |
| fetches | 4 GiB | | 10,674 | 47 | 43 | 145 |

So with a cold cache it makes 2.9 times as many, which is 72% of the rate with every row in memory, and the busy accounts keep their p99. The warm runs differ mostly by the compactions that followed the load.
Fetching and keeping single rows came in one change, and were not timed apart.

Trying the block cache in place costs a tenth to a fifth of the serving thread when nearly every try fails. It was kept, because it spares a small table, and an absent key that its filter lets through, the trip to another thread.

## What is left

- An old version that a point read needs, and the keys that a serializable commit checks, are still read on the serving thread.
- A row over 16 KiB is not kept. Its fetch only brings its block into RocksDB's cache.

# The hostile client

[Containment](containment.md) and the [limits on sizes](size-limits.md) were each tried with statements that their authors had thought of.
Promise 9 needed an attacker that nobody steers, and a witness.

```
ledgerline drill hostile                                  # starts a cluster of its own
ledgerline drill hostile HOST:PORT ... --seconds 3600     # any cluster; add --beside-faults if something else harms it
ledgerline drill hostile --seed 1 --replay 12191          # one episode, with each statement and its outcome
```

A replay needs the same build, `--scripts` and `--skip` as the run that it repeats.

## How it is made

The server's catalogs give the types, functions, operators, casts and aggregates, so a new one is attacked without being listed. The rest is
text, in `workload/src/hostile`: boundary values, forms of the grammar, and scripts with holes. One notation serves for a call in a `CHECK`
and for a list of a million items, so a new attack is one line. An *episode* is one script, and depends only on the seed and its number.

A fuzzer that only provokes syntax errors proves nothing. So the report counts outcomes by SQLSTATE, and names each routine that never took
part in a statement that succeeded. A pipeline or a batch counts as one statement, or savepoints alone would make the million.

At each coordinator a bystander makes pipelined transfers, interactive ones and audits. A long wait is printed with the slow statements
that overlapped it. With dozens of connections that list is long. What found causes faster was to sample the stack of any node's thread that had
used 60 ms of processor time without polling its sockets: unlike a wait, that does not grow with the machine's other work.

## What it found

No statement killed a node. All figures are from the debug build, on 32 cores with a load average of 50 to 85.

| statement | harm | cause | cure |
|---|---|---|---|
| 95,000 `SAVEPOINT`s in one batch | a coordinator was silent for over 30 s | each copied all the others, and was charged 2 microseconds | a persistent vector; the clock, below |
| thousands of `SET`s | waits of over 2 s | the same, with variables | a persistent map |
| an enum of 32,000 labels | 2.6 s | a quadratic loop that never paused | it pauses |
| `has_function_privilege` of a signature with 450,000 types | 1.9 s, and a bystander's `40001` | the grammar ran for each type, and never paused | it pauses: 26 ms |
| a correlated subquery | audits waited 590 ms | its 256 lookups queued ahead of them, at four threads | a transaction has four pages under way at a node |
| hundreds of joins; a long view, `IN` list, COPY line or literal of a time | 160 to 220 ms of one thread | no pause, or a parse on the serving thread | pauses; long stored texts are parsed elsewhere |
| `DROP TABLE` | 140 ms of a data node's thread, again and again | the purge stepped over its own deletions in each round | it resumes, and reads 4 MiB at most |
| `_json_field(1, ...)`, `enum_in` of an array, a binary `jsonb` of version 255 | `XX000` | declared for any type; PostgreSQL's own code for the last | ordinary errors |

**A clock behind the prices.** Effort is counted and not timed, so that the simulator repeats. But a step that is charged a five-hundredth
of its cost makes a slice five hundred times too long, and such steps will be written again. The real host now also ends a slice after
2 ms. It reads the clock once in 8,192 units, and the clock decides nothing but when a task gives way. A loop that never pauses is still not helped.

**Wide rows.** Page faults and `madvise` took 38% of the nodes' serving threads under rows of up to 16 MB, because jemalloc unmaps a freed buffer
of over 8 MiB at once. One connection, 36 s, and the same seed:

| | longest wait | waits over 250 ms |
|---|---|---|
| the default | 998 ms | 31 |
| `oversize_threshold:0` in every process | 378 ms | 6 |
| that, and huge pages | 554 ms | 13 |
| data nodes keep large buffers for 2 s | 343 ms | 4 |

These ran at different times on a busy machine. The second was our first choice, until it took a coordinator with `--memory 384MiB` to over 600.
The last is built (`host/src/allocator.rs`).

## Where it stands

**The verdict is not clean yet.** With `--seed 1 --connections 24 --skip 'huge rows'`, three data nodes, three coordinators and their disks in memory:

| | |
|---|---|
| statements | 1,000,330 in 558 s, of which 577,198 succeeded |
| routines in a statement that succeeded | 1,345 of 1,345 |
| nodes that died, internal errors, connections lost without cause | none |
| the bystanders | median 13 ms, p99 67 ms, p99.9 168 ms |
| waits over 250 ms | 29, the longest 779 ms |
| bystanders' failures | one, after 2.5 s: the signature above, since mended |
| statements taken to hang | one batch of 2,236 `CREATE INDEX`, allowed 70 s in all though each had a timeout of 5 s. An index build is now allowed 200 ms, and any other statement 20 as before |
| terms | rose in two of the first three shards. The balancer made nine splits, and handed leads around |

That run counted any new term as an election. The verdict now looks at every group each second, and excuses one term for each handover that the map
has ordered, if the lead goes where it was told. Comparing only the start with the end had failed a shard that was handed over twice, and passed
one that was born or moved meanwhile.

The stacks sampled in that run showed two stalls: encoding a selection of many megabytes for each shard and page (up to 600 ms of a coordinator's
thread), and a purge's search for a dropped table's rows (up to 400 ms of a data node's). [Both are mended, and wide rows are eased](stalls.md).

## Two more runs

Both were of an optimised build with no script skipped, on a machine that had other work.

| | `cc30bb7` | `1dacc9a` |
|---|---|---|
| statements | 404,006 | 1,000,439, in 227 s |
| nodes that died | one, of [a large CACHE](bugs.md) | none |
| internal errors, elections | none before that | none |
| the bystanders: median, p99, p99.9 | 9.7, 61, 152 ms | 4.1, 43, 121 ms |
| waits over 250 ms | 7 | 6: two of 565 ms, and four under 300 |

The two longest are unexplained. Waits of 576 and 586 ms came in earlier runs, so a timeout of 500 ms may be behind them all.

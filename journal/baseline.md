# The baseline

Commit `b7cde38`, tagged `baseline`, is the first version that does the main job: plain two-phase commit,
with nothing done for speed but batching by turns. Every later figure is set beside it.

32 cores, 4 million accounts, an audit each second, 4 data nodes and 2 coordinators, 256 clients. Three
turns of 7 s, each in the same run as PostgreSQL 15, at the better of 64 and 256 clients for two standbys
and at 64 alone. `bench/quillpay/measure` said `"right": true` every time.

| transfers a second | baseline | PostgreSQL, two standbys | PostgreSQL, alone |
|---|---|---|---|
| pipelined | 18,361, 18,601, 17,084 | 27,970, 26,481, 26,131 | 39,623, 42,126, 37,253 |
| interactive | 13,971, 14,857, 12,443 | 24,312, 22,077, 18,898 | 26,916, 27,586, 24,198 |
| merchant | 121, 125, 97 | 1,150, 1,117, 920 | 2,991, 3,128, 2,507 |

```sh
git checkout baseline && ./dev build
bench/compare target/release/ledgerline postgres-2 postgres-0 --data-nodes 4 --coordinators 2 --clients 256
```

On 64 data nodes and 8 coordinators, on separate machines, it made 79,288 a second at a p99 near 150 ms.

It has two faults that a later comparison should allow for. A large COPY is acknowledged before its rows
are unlocked, which spoils the first five seconds of a run. And a transaction that loses a conflict can
lose every rerun too, which is most of the merchant's figure.

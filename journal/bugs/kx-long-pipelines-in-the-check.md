# Long pipelines break `answers` in the check of promises

Status: traced. One stall is mended, and the verdict still fails on an overloaded machine

**Found by.** The check of promises, with seed 336596: 15 pipelines took 30 to 73 s, and a revocation 6.1 s. That record was not kept, so f4f84b0a was run again, at a load of 50 to 95 on 32 cores.

| run | verdicts | slowest pipeline | transactions seen to be over 12 s old |
|---|---|---|---|
| pipelines, no faults, 600 s | held, by a check that has no limit below 75 s | 56 s | none |
| pipelines, `overlap`, 600 s | the same | 23 s | none |
| everything, seed 336596 | `answers` broken; `in-time` and `deadlocks` missed | seven were given up at 75 s | some, under faults |

**Cause.** The check takes a pipeline of up to 140 transactions for one request. Each of those queues for the same few rows behind 13 other clients and two migrations,
which took 200 to 400 ms with no fault. With no fault, no lone transaction took over 3.2 s. Under faults each may also wait for a recovery. In the four samples of the views that were read,
no pipeline's transaction was over 12 s old. The seven that were given up were not traced one by one: two had had half of their answers, and five, with a single Sync, none.

Two lone requests were as slow:

- An `ALTER TABLE` took 47 s. That was [a real stall](kx-migration-waits-without-its-gate.md).
- A count of 100 million rows ran for 41 s. By the times in the record, its cancel reached a frozen coordinator before the statement had begun.

The revocation was one that evicts a holder after 5 s. It took 5.65 s, and its commit 0.45 s, while others that met no lock took 0.2 to 1.1 s in all.

**What is left.** The verdict cannot tell a slow pipeline from a stuck one, and has not been changed. It [held on a quiet machine](../checks-of-0.4.1.md#earlier-checks), and was broken in [the last checks](../checks-of-0.4.1.md#the-last-checks).

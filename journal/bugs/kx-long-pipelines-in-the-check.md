# Long pipelines break `answers` in the check of promises

Status: mended. One stall was the system's, and the rest was [the rule](#the-rule-was-at-fault)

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

In 0.4.1 the verdict could not tell a slow pipeline from a stuck one. It [held on a quiet machine](../checks-of-0.4.1.md#earlier-checks), and was broken in [the last checks](../checks-of-0.4.1.md#the-last-checks).

## The rule was at fault

The client now notes when each transfer of a pipeline ends: by its answer, or by its row, which another connection looks for every 2 s while the server is silent.
Seed 336596 was run with `--only pipelines kill freeze pair overlap --seconds 360`, on a debug build at a load of 30 to 47 on 32 cores. It had 36 faults and 5,557 pipelines.

Eight pipelines lasted over 30 s and three recoveries, which the old rule called hung. All had 140 transfers, and all ended. The slowest had one Sync, took 62 s, and committed all 140:

| seconds | faults | transfers ended by then |
|---|---|---|
| 0 to 16 | `kill-data`, `stutter` | 20 |
| to 28 | `zone-out`, `kill-primary` | 65 |
| to 39 | `freeze-coordinator` | 75 |
| to 54 | `kill-at-may-stop` | 84 |
| to 62 | none | 140 |

Its longest wait for one transfer was at most 11.5 s, and the longest of any pipeline at most 15.8 s. Those are upper bounds, since a row is dated to the look before the one that found it.

**Fix.** Each transfer has a lone request's two limits, counted from the end of the one before. A pipeline of one transfer is judged as it was.
With the limit cut to 6 s for one trial, faults that stall commits for longer broke `answers`, while pipelines that kept moving lasted up to 32 s and were not called hung.

| not chosen | why |
|---|---|
| A longer deadline, or shorter pipelines | Either loosens the check, and a stuck transfer would hide in the slack. |
| Renew the deadline only at answers | A server may keep every answer until the Sync, as five of the seven that were given up showed. |
| Watch the balance of the client's own account | Two transfers can cancel out, and a balance does not say how far the pipeline has got. |

## Gaps in commits

The same change has `available` assert the promised gaps, where one commit in six seconds used to pass. In that run it missed two of 14 single faults, at all three coordinators:
0.48 to 0.56 s after a data node's crash, and 1.19 to 1.48 s after the primary's freeze, which followed `kill-often`. The probes also had gaps of up to 0.36 s that began seconds after a failover,
so that run cannot tell the system from its machine. The limits have yet to be tried on a release build and a quiet machine.

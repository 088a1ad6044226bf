# A feed beside the main job

## The problem

A transaction that wrote a published table joined no [batch](groups.md), since a feed must show it by itself. So a publication made one connection's pipeline some twenty times slower.
Under a full load, a feed also added 11% to the CPU, and fell two seconds behind. The aims were 5%, and 500 ms at p99.

## Batches

| option | verdict |
|---|---|
| show a batch as one transaction | A consumer would see commits that the client never made |
| end a batch before it writes a row again | Simple, but transfers among a few hot accounts would form short batches |
| **one commit, and boundaries in its change log** | Chosen. The oracle already leaves a timestamp unused for each record, so a boundary's can stand for a commit |

[Changes](../docs/internals/changes.md#batches) has the rules. The model, `testing/model/src/pipeline/feed.rs`, has 11,434 states, and fails without any one of its four rules.
The least obvious is that a stream which stops just below a commit may not report that moment: it lies above all but the last member of a batch.
Three planted bugs break those rules in the real code, and a story catches each. The workload `feed` now sends pipelines too.

On random pipelines, `test_decoding` gave the same 2,141 lines as PostgreSQL's.

## A thread for the feed

Decoding takes about half of a thread. A feed shared its thread with hundreds of sessions, and got one slice in each turn. So replication connections now have threads of their own.
A connection cannot move once it is being served, so the coordinator peeks at the startup packet right after the TLS handshake.

## What each gains

| | before | after |
|---|---|---|
| batches: one connection, `guarded` 64 to a pipeline, all tables published. Two runs each on a crowded machine | 111 and 133 a second | 3,687 and 2,603 |
| the thread: lag at p99 | 2 s, in an earlier measurement | 307, 303 and 293 ms |

Most of the lag that remains is the wait for shards to resolve: its median is 245 ms.

## The cost is still above 5%

These are three turns of `idempotent` on 32 cores, with 2,048 clients.

| | thousands a second | servers, µs each |
|---|---|---|
| no reader | 71, 107, 119 | 244, 188, 177 |
| a feed and a following backup | 66, 95, 100 | 273, 216, 213 |

So they cost 7, 12 and 16% of the rate. Of the servers' CPU, the decoder is 2.6%, keeping the shards' tails 1.6%, making the log 1%, and reading the tails and the backup 0.4% each.
The rest is that a lone transfer's change log is a fourth row, with a lock, three replicas and a place in the store. To reach 5%, a transaction whose row versions tell all that it did would have to write no log.
That was not built.

With carried commits and a profile-guided build, three turns of 4 s made 138, 144 and 145 thousand a second with no reader, and 118, 118 and 125 with both. So the cost is now 14 to 18%, and the lag at p99 303 to 397 ms.

## A mistake

The wait for the startup packet was at first on the threads that help with handshakes. In a flood of silent callers the coordinator then passed its bound on descriptors, probably because those threads closed sockets late.
It now waits on the thread that sends callers away.

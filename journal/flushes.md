# Nodes do not flush together

## The problem

On one machine, an open loop at three times PostgreSQL's rate showed bursts of up to 300 ms every few seconds. Logging
each flush beside each second's worst latency settled the cause: every burst fell in a second in which nine or ten of
the ten stores flushed. Hashing spreads the load so evenly that nodes which start together fill together, for ever.

## What was tried

Ten data nodes, seven coordinators, 66,000 pipelined transfers a second offered for 27 s, by 1,596 clients. The first two
seconds, in which they connect, are left out. All runs were on one 32-core machine, in turn.

| | p99 ms, each run | p99.9 ms |
|---|---|---|
| as it was | 249, 68, 90, 73 | 270, 104, 123, 92 |
| the flushing thread at a lower priority | 47, 108 | 70, 139 |
| each flush due up to 45% early, at random | 39, 26 | 52, 36 |
| both | 50, 23, 23, 21 | 71, 32, 36, 27 |

## Chosen: flush early, at random

Priority alone did little, and could starve a flush on a busy machine. Flushing early costs a quarter more flushes, each
smaller. One burst of 38 to 85 ms remained in each run, from the other trigger, which bounds how much log a restart must
apply. That is now drawn at random too.

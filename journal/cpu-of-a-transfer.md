# Where a whole transfer's CPU goes

## The problem

`idempotent` costs the servers about 200 µs, and makes about four times PostgreSQL's rate. The aim was seven times. **It was not reached**, and nothing here moves the rate by more than runs differ.
This continues [what-limits-one-machine](what-limits-one-machine.md).

## The profile

| threads | share of the servers' CPU | of which |
|---|---|---|
| client threads | 27% | following templates 5.6, sending 5.4, receiving and TLS 2.8 |
| commit queues | 9% | |
| the nodes' cores | 44% | the fused prepare 9, applying 6 with the row cache, finishing 5 |
| logs | 12% | |

Across all of them, allocation is 3 to 4%, and `memmove` 2.6%. So a transfer that allocated nothing would gain less than a twentieth. Most of the copying is of futures: about 14 KB as the shards start their tasks, and 16 KB on the client's thread.

## What was tried

| change | gain | verdict |
|---|---|---|
| a key of up to 30 bytes is a plain array, and a longer one is shared | To make, clone and compare one took 45 ns and takes 27. With a UUID, 80 and 30. That is too little to see in a transfer | kept |
| huge pages for the heap | 58, 76 and 84 thousand a second, against 71, 54 and 81. On a crowded machine, 10 to 27% more | not kept: on 32 cores of its own it is within the noise |
| copying the program's text to huge pages | slower, on a crowded machine | not kept |
| a profile-guided build | unknown | taken out: it builds, in 11 minutes on 32 cores, but has not been timed beside another build |

The last is in the commit "Guide the distribution build by a profile". It instruments only the workspace, and trains on more than Quillpay. With so flat a profile it is the likeliest gain that is left.
Its only runs were on a host that withheld about a quarter of the CPU, and they were slow: 14,000 to 42,000 a second for `guarded` at depth 16, and no latencies at all for `idempotent` with 2,048 clients. The cause was not found.
The build with fat LTO that it was to be set beside had not ended after 15 minutes. It was [timed later, and kept](whole-program.md#chosen-now-thin-and-guided-by-a-profile).

## Not found

Since 0.4.1, `idempotent` has lost 2% of its rate and costs 5% more CPU. The profile shows no one cause, and the commits were not bisected.

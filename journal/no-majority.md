# Failing at once without a majority

## The problem

With 2 of 94 shards leaderless, commits fell from 3,000 a second to none. Each doomed request waited 10 s and was then retried, so soon every connection of a pool was waiting.

## Options

| | result |
|---|---|
| A shorter timeout for each request | Not built. To outlast an election it must be over a second, and a pool still fills. |
| A circuit breaker, which refuses without asking | Not built. Its verdict goes stale, so requests fail after the shard is back. |
| One clock for each shard's outage, and each request still asks a replica that answers | Chosen. A doomed transaction takes a round trip, and a leader is found as soon as there is one. |

How long the first callers wait depends on the evidence: 2 s if most replicas refuse connections, 5 s if most are silent while one answers, and otherwise the 20 s that a statement had before.
The error is `40001`, as it was, but the coordinator no longer retries it.

In the simulator, two doomed transactions and a sound one now take under 50 ms together. On real processes, a pool of 16 keeps over a quarter of its rate with two neighbours dead, which is all that was checked.

## Wrong guesses

- *Silence from every replica is the strongest evidence.* It more often means that the coordinator is cut off, or waits to enter a new generation. Two stories of forced recovery failed.
- *An outage's clock can run on as the evidence worsens.* Then one moment in which most links are silent ends a wait that had seconds left.

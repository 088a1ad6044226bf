# A deadlock search that is linear in the waits

## The problem

The detector's work grew as shards times waiters, and as the square of a chain, on the thread that issues timestamps
([limits-1](bugs/limits-1-deadlock-detector-starved-the-oracles.md), [limits-5](bugs/limits-5-holders-listed-for-each-waiter.md)).
The victims had to stay the same: each wait that is the youngest of some cycle, and never one of a phantom.

## Options

Only the chosen ones were built. The others were rejected on paper.

| question | option | verdict |
|---|---|---|
| which victims | the youngest of each strongly connected component, once a tick | Linear, but 2,500 sharers that all upgrade would need 2,500 ticks |
| | the old search from each waiter, but only within components | Still quadratic on a ring, or on those sharers |
| | **find when each edge is first on a cycle, as waits are added by age, by bisection** | One pass with no deadlock. Within components, a pass for each halving. The youngest is tried first, so a plain ring takes two |
| how to confirm | keep one cycle for each victim, as before | The cycles' lengths can add up to a square |
| | **keep the components, intersect them with each later report, and search the parts that have answered** | The same rule for each edge, in linear time |
| a waiter that also holds the row | a list of its own | Quadratic when a crowd upgrades |
| | **nodes for the prefixes and suffixes of the holders** | Two edges for each waiter |
| where reports are decoded | on the serving thread | 20,000 waits, 40 times a second, would be 800,000 decodings there |
| | **by the searching thread** | The new message carries its groups as bytes |

A report is answered only after its tick. That is what bounds the reports in flight, so a slow detector is sent less. Reports do not age during a search,
or a slow one would let them lapse and never confirm anything.

## Tests

A property test compares the victims with those of a plain search from each waiter, on random reports with retries, deferrals and companions, in both message forms.
Another changes the reports between the suspicion and its confirmation. The planted bugs are `wait-for-ones-own-share`, `confirm-a-wait-for-another`,
`trust-a-stale-wait` and `take-a-chain-for-a-cycle`.

## Measured

19,500 sessions on 256 shards, with three data nodes of one thread each, in the debug build. The machine's 32 cores had a load of 55 to 105, so the times are only upper bounds.

| crowd | an oracle's processor | the busiest data node's | a bystander's longest wait, while the crowd stood | eight deadlocks beside it | holders |
|---|---|---|---|---|---|
| a chain, finding components at once | 41 to 54% | 70 to 84% | 0.23 to 0.25 s | 0.27 to 0.52 s | kept their locks |
| a chain, peeling off what no cycle leads to first | 30 to 39% | 76% | 0.56 s | 0.24 to 0.50 s | kept their locks |
| 9,750 sharers and as many waiters, with only the reports mended | 12 to 19% | 53 to 68% | 1.1 to 1.9 s | 0.09 to 0.24 s, and one lost its locks | lost them |
| the same, with the queue's counts and the lists of followers | 12 to 14% | 65% | 0.14 s | 0.09 to 0.21 s | kept them |
| a star, behind one batch | 30 to 34% | 72% | 0.58 s | 0.21 to 0.53 s | kept its locks |
| all behind one row | 10 to 12% | 72% | 0.51 s | 0.11 to 0.43 s | kept its lock |

Nearly all of an oracle's share is on the searching thread. The wrong guess was that reports were a leader's only quadratic cost: a profile showed two more.

While the whole crowd arrived within 3 s, the bystander waited up to 1.7 s. The chain drained at only 12 to 21 a second, since each hop waited for a data node that was
sweeping and reporting for 85 shards. That work is linear, but is repeated 20 to 100 times a second. The chain has yet to be timed in a release build on a quiet machine.

## What is still more than linear

- A queue with a waiter that holds some of the row, or has companions or additions, is walked at each release. So is one with sharers that only defer.
- A request looks at every standing precedence of its shard.
- Until cluster version 9, a report lists up to 256 holders for each waiter.

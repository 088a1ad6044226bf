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

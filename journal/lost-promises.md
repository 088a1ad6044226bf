# A prepare that is lost before its decision

## The problem

One of 35,399 simulator seeds, 1799579000007894, ended with an index that did not match its table. It was first listed as a fault of `recover`, and bulk index builds were suspected. Both guesses were wrong: its trace has no recovery, and no build.

One data node was cut off for 300 ms. The other two were then wiped, and started again at once. They asked the oracle how far each shard had got, the survivor's log reached that far, and all three shards went on.
But the oracle learns a prepare's position only with the request to commit. A transaction that had prepared at the two wiped nodes, and was still waiting for the shard that the survivor led, was on no record. It committed afterwards, without that part.

That reading of the trace was then staged in `crates/node/tests/stories/lost_promises.rs`. Without the fix, half of an update is lost and nothing says so. So this could have torn a transfer, and 0.4.1 has the same rule.
It takes two of a shard's disks, wiped or old, and both nodes back before the transaction is decided or aborted, which is usually within about 2 s.

## Options

| option | why not |
|---|---|
| The oracle refuses a position that lies beyond the start of a later term | A decision can still come between the nodes' question and the new leader's report. The shard has a leader by then, and `recover` would need a new kind of evidence. Positions are also merged for a whole batch |
| Every data node, as it starts, has the oracle abort all earlier tickets | Each step of a rolling restart would fail the transactions in flight, everywhere |
| A promise expires, and a node that starts waits that long | A coordinator may ask for 10 s, so every start would take as long |
| The oracle notes each node's start, and aborts tickets that are older than two of a shard's | A commit between the two starts is known only to the second node, and the first goes on with the survivor |
| **A replica that has not recovered says so in its answers. One that restarts and hears that has the oracle void the tickets from before its node's start, and reads the record again** | chosen |

A peer that has recovered has every committed entry, so a single restart asks nothing more. One inquiry serves a whole boot, since every promise that an earlier boot acknowledged has an older ticket.
The limit is the node's start and not the present, so a node that has long been up, and is given a new replica, aborts nothing.

## What it costs

When two replicas of a shard restart together, the shard waits for one more request to the oracle, and for up to a tick. Transactions anywhere that had their tickets before that start, and are still undecided, are aborted and retried.
It needs cluster version 8, so a cluster that has not finalized its upgrade keeps the fault.

## Tests

`testing/model/src/lost_promise.rs` has four planted faults, and the three stories catch three planted bugs. The planted bug `start-without-the-oracles-record` now skips both readings of the record, since the second hid the lack of the first.

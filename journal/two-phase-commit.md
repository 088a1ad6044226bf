# Where the commit protocol departs from the starting design

The shape is the starting design's: lock, prepare, take a timestamp, log one decision at the home.
Five things changed while it was built. Each removes a mechanism; none was chosen for speed.

**Replicas apply the log blindly.** The leader judges, and logs conclusions. A prepared write
carries the version that it replaces, and "the first decision wins" is checked by the leader before
it proposes, which is sound because a leader serves only after applying all earlier terms. The
alternative, checking at apply time, costs a store lookup on all three replicas for every row and
decision, and needs a batch that can read its own writes. The price is log bytes: an update carries
its row twice.

**Only the leader that took the locks acknowledges a prepare.** The design lets a successor
acknowledge one that it inherited, after waiting out the lease. But a transaction may be logged in
parts, so a successor would have to work out whether it holds them all. Refusing is always allowed,
since no decision has been asked for, and costs one rerun for each transaction caught by a failover.

**Locks are kept alive, not tied to a connection.** The design drops a coordinator's locks when its
link closes or falls silent. That misses a lost `Finish` from a live coordinator, and a late copy of
a write that revives a finished transaction. Instead a coordinator lists its running transactions to
their shards five times a second, and a shard clears up whatever it has not heard of for 1.2 s. One
rule covers death, freezing, partition and loss. The price: a killed coordinator's rows are blocked
for 1.2 s, where a closed socket would have told at once.

**A scan returns both versions of a prepared row.** The other way is to refuse the page, ask the
homes, and scan again, which under load meets new prepared rows each time. Here the shard aggregates
all that is certain and sends the few doubts raw. The coordinator asks the homes and feeds the right
version through the same selection. Each row is read once.

**History is keyed by when a version was replaced**, not when it was written. The version for
snapshot S is then the first entry above S, one forward seek; and "a version goes only when its
successor is below the horizon" can be judged from the key alone.

## A bug found by reading

A transaction is taken for abandoned and dismissed; a late copy of its first write starts it afresh
and blocks on a lock halfway; then its real `Prepare` arrives, with the right term and write count.
The shard would have prepared half of the write. Counting writes *completed*, not begun, closes it
(`Participant::has_completed`).

## Not built yet

Nothing is reclaimed: old versions and decisions stay on disk, so there is no horizon and no
"forgotten" answer. Shards do not split, so requests carry no range check.

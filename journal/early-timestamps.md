# The commit timestamp is asked for as the prepares leave

**Removed, with the floors that it needed. `d6066e1` is the last commit that had it.** A timestamp that is taken before a row is locked can
fall below a snapshot that has moved ([B1](bugs/b1-commit-below-a-moved-snapshot.md)). Every commit now takes its timestamp after its prepares.

## The problem

On the fleet, latency hardly depended on load. A pipelined transfer made seven round trips one after
another, and two of them were the oracle's: the request, and the primary's confirmation with a standby.
They came between the prepares and the decision, because a commit timestamp must be above every snapshot
that has read the old rows, and the simple way to be sure of that is to take it afterwards.

## Options

- **Ask the standbys directly**, beside the primary. That saves one of the two round trips, and makes each
  client know the oracles' membership. Not built.
- **One durable round** (`7f5bbeb`) saves these two and the decision's two. It lost on what happens when
  something fails: see `blind-transactions.md`.
- **Take it early, and check it.** This is the half of that design that has none of its troubles.

## What was built

The coordinator asks the oracle and sends the prepares in the same turn. Each shard answers with a *floor*:
the highest snapshot or commit that it had seen when the transaction prepared. If the timestamp is above
every floor it is as good as one taken afterwards. If not, the coordinator takes another, and has lost
nothing. The decision, the readers and the recovery are untouched.

A floor has three sources, and the model breaks without any one of them: reads, which would otherwise miss
a commit below their snapshot; commits, which keep a row's versions in order; and a new leader's first
timestamp, which stands for all that earlier leaders saw.

One number for the whole shard is enough. To spoil a timestamp, a later one must come back from the oracle
and reach the shard before a prepare that left at the same moment as the request. We had expected to need
a table of floors by key, and did not build it.

A schema change still takes its timestamp afterwards, since that starts a new epoch.

## What it gave

On the fleet at 150,000 a second, the median fell from 28.5 ms to 17.9 and p99 from 66 to 40. The same runs had
shorter turns (`turns.md`), a new write path in the store, and data nodes of four cores in place of two, and were on
other machines. So the share of this change is not known. Two round trips of 2 to 3 ms would be half of the gain.

We did not count how often an early timestamp is too low. If it always were, a commit would cost what it did before.

# Schema changes ride on timestamps

## The problem

Coordinators cache the catalog, and a transfer must pay nothing for that. Yet once a `DROP TABLE` is
acknowledged, the next statement on any coordinator must see it (promise 3).

## Options

None of these was raced: the choice is about what can go wrong, not speed.

1. **A version on each request, and a fence logged on every shard** (the starting design). It has
   three faults. A statement that touches no shard, such as `SELECT * FROM t WHERE false` or a
   protocol-level Describe, meets no fence. DDL needs every shard to be up, and costs a log entry on
   each. And a fence raised by a coordinator that then dies needs a clean-up protocol of its own.
2. **Read the catalog row in each transaction.** Right, and one more round trip to one hot shard.
3. **The oracle counts schema changes.** Every timestamp comes with that count, its *epoch*. A
   transaction that changed the catalog takes its commit timestamp by a call that starts a new epoch.

## Chosen: 3

Two timestamps of one epoch have no schema change between them, so a catalog read at either is right
for the other. The catalog stays ordinary rows under ordinary two-phase commit. A DDL that takes its
timestamp and then aborts costs every coordinator one needless reload and nothing else.

The first sketch was wrong: it bumped the epoch, and *then* took the commit timestamp. A reader in
between would load the old catalog and cache it under the new epoch for good. The commit timestamp
has to be the first of its epoch, taken in the same instant as the bump. The same goes for a home
that replaces a commit timestamp, which is why `Decide` carries a `Reach`.

The count is logged before it is used, so a failover starts no needless epoch and never reuses one.

## Writers

A commit timestamp also carries the epoch, so a writer is checked against the schema at its exact commit
time. See [definitions](definitions.md).

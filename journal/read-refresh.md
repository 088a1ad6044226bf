# A write conflict moves the snapshot, if it can

## The problem

The default level is snapshot isolation, where the second writer of a row gets 40001. Applications that were written for PostgreSQL's default never
see that error, and so never retry. One open-source ledger completed 101 of 1,000 transfers. It locks both accounts in key order with `FOR UPDATE`, so
it has no race at all: its snapshot was merely taken before it waited for the lock.

## The options

1. **Make READ COMMITTED the default.** That silently loses updates, and tears an audit of several statements.
2. **Run the transaction again, unseen.** We already do, until the client has been sent something.
3. **Move the snapshot forward**, if all that the transaction has read is the same at the later time. It could then have begun at that time, so this is still
   snapshot isolation. CockroachDB calls it a read refresh.

We chose the third. SERIALIZABLE already kept a read set and had a request to check it, so the change is mostly that both levels now keep one.

## How

A write tells its shard whether a refresh is possible. If so, the shard answers a newer version by taking the lock and saying that the row is stale. With
the lock held, the row cannot change again, so a crowd is served in turn and nobody starves. The coordinator takes a timestamp, checks its reads, and repeats the write
(`txn/src/refresh.rs`).

What counts as read is the delicate part.

| counts | because |
|---|---|
| absent rows and scanned spans | a phantom is a change |
| a row that an `UPDATE` passed over, or an `ON CONFLICT` met | the count in the tag shows it |
| a row that was locked under a savepoint since rolled back | it is no longer locked |

Rows that are still locked need only a check that the locks are still held. The first version left that out, and after a change of leader it could show half a transfer.
It was found by reading, since the model then had no lost locks. The model `refresh` has them.

A transaction that locks what it reads always carries on. The snapshot stays where it is if it was exported
or imported, while a cursor or scan is using it, or if the schema has changed. A real lost update gets 40001 as before, with a hint.

## What it costs, and what changed

Each read above READ COMMITTED notes its key. Six older stories expected 40001 of a transaction that had read nothing. Each now reads the row, or exports its snapshot,
first. One more had relied on that conflict to expose a planted bug. The behaviour differs from PostgreSQL's REPEATABLE READ, in the direction of fewer errors.

## What went wrong

At first a refresh took it on trust that the locked rows were still locked. But a lock is lost with its shard's leader. A transaction that had locked Alice
could then be shown Bob after a transfer between them, and so half of that transfer. Its commit would have failed, but its client had seen a state that never was.
A refresh now also asks its shards to confirm its locks, beside the check of its reads. Each confirms its lead with a follower first, so by counting that is four hops. It was not timed.
It was found by reading the code and staging the case. About 2,000 seeds of the sideshow `payments` had not found it.

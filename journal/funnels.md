# What every transfer touches

## The problem

A wallet's schema sends every transfer to the same few shards, which no split relieves. A foreign key to `currencies` gave one shard 1.5 times the others' requests, and so did an index on `status`.
A reservable total went from 1,301 transfers a second to 258 beside `updated_at = now()`, and to 364 under `CHECK (balance >= held)`. [Sequences](numbered-transactions.md) have a file of their own, with the rates.
The first two changes below were counted in requests, and not timed alone.

## A tiny parent

| design | verdict |
|---|---|
| Mark the table as stable in the catalog, and cache its keys | Somebody must set and clear the mark, each time by a change of schema. It does nothing for one hot row of a large table. Not built. |
| A lease on the key, with a deadline | It needs new rules at every change of leader. Not built. |
| **A proxy: a prepared transaction that holds the lock for all children** | Prepared locks already outlast elections, handovers and splits. The shards are unchanged, and the oracle has one more condition. |

In a story, 320 children sent fewer than 16 requests to their parent's shard, where each had sent one. Whoever locks the parent outright waits for the proxy to end: 20 ms in that story, and about 100 at most.
A child also no longer locks a parent that its own transaction has written.

## An index on a status or a date

To make every index local would send `WHERE account = $1` to all shards. To choose by statistics fails, since indexes are mostly made on empty tables. So the definition decides: leading keys that look as if they have few values are passed over, and the next picks the shard.
The first idea was a plain choice between global and local. But `(owner_type, owner_id)` is better placed by its second key, which keeps its lookups at one shard. A wrong guess costs only requests, and `WITH (local)` overrides it. Existing indexes stay where they are.

## Stamps, and checks on two columns

To keep the greatest time would commute, and need no order. But a transaction could then read back another time than it had just set. So the last commit's stamp stays, as in PostgreSQL, and a reader sorts in-doubt additions by their commits.
Only dates and times may be stamps, since `SET n = n + 0, owner = 'me'` may be meant as a lock.

A check on two columns cannot be tried at the low row and the high row alone: a debit and a hold break it at the low balance and the high hold. So it is tried at every corner, of up to four columns.

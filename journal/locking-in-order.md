# Locking many rows in order

**The problem.** Applications sort a batch so that it cannot deadlock. Here that worked only for eight rows, and only at READ COMMITTED, since keeping the order took a round trip for nearly every row:
neighbouring keys hash to different shards. `ORDER BY id FOR UPDATE` did keep its order, and took 7,644 round trips for 10,000 rows.

| option | verdict |
|---|---|
| Raise the limit of eight | A payroll would take thousands of round trips |
| Lock shard by shard | One trip for each shard, but it agrees with no order that an application can name. Two statements of one transaction would still deadlock with a rival |
| Lock all at once, and give rows back when the deadlock detector finds a cycle | Not built. Others would wait behind rows that PostgreSQL would not have locked yet |
| Try all at once without waiting; if any row is held, give all back and try half | Chosen |

The window doubles after each success, so the work stays in proportion to the rows, and each held row costs a few trips for each halving. Free rows take one trip for each batch.

**Two things had to change first.** A refused try must not count as a read, or the snapshot could never move past the holder's commit. And a cancel in the middle of a rollback used to lose the transaction,
which the session guarded against by holding the cancel back for a second. A dropped rollback is now repeated before the next, and that guard is gone.

**The cost.** A statement of two rows, one of them held, takes four more hops before it starts to wait. For one round trip, `NOWAIT` can meet a row that is about to be given back.

**The payroll.** `id = ANY($1)` was quadratic for another reason: each key was sent with all the statement's parameters, and so with the list of all keys. 10,000 keys took 10.8 s on a busy machine.
A mutation for many keys is now sent only the parameters that it reads.

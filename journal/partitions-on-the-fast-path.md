# Partitioned tables on the fast path

## The problem

Real ledgers partition their entries by time, and often name them by random UUIDs. A write to a parent was never blind, so such a transfer took a snapshot and a round trip for each statement.
`wallet-partitioned` is that ledger: `wallet` with 37 monthly partitions, `DEFAULT now()` and `DEFAULT gen_random_uuid()`.

## What a blind write must know

It must name its rows' keys before anything is read, and a key begins with its partition.

| statement | its partition is found from |
|---|---|
| `INSERT`, with or without `ON CONFLICT` | the new row, once its defaults are filled in |
| `UPDATE` or `DELETE` by primary key | that key, which must include the partition key |
| any other | nothing at the coordinator. It takes the plain route |

The coordinator works out the defaults, once. `now()` is the start of the transaction, as in PostgreSQL, and not the moment of its commit. So the row's value and its partition agree, even at the turn of a month.
A random UUID needs no shard, so it is cheaper than a number from a sequence.

A partition may have its columns in another order than its parent, and checks of its own. So the plan keeps an update's mutation ready for each partition, in that one's terms.
An attach or a detach is a change of the catalog, which the commit confirms as it does for any table.

## What it gains

| transfers a second | `wallet` | `wallet-partitioned` |
|---|---|---|
| 0.4.1, on a crowded machine with 512 clients | 2,550 | 1,085 |
| now, in three turns on 32 cores with 1,024 clients | 19,900, 24,800, 29,000 | 29,300, 28,500, 34,900 |

The aim was four fifths of `wallet`, and it is met. Only compare within a row. The runs took 5 or 6 seconds, of which pgbench spent a part in preparing statements, so both rates are too low.

## What is left

An `UPDATE` that names the id alone, and not the time, cannot tell its partition. PostgreSQL searches every partition for it too.

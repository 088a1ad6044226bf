# Row locks, and writes on the newest version

## The problem

A lock used to be a write: one holder, or a tally. PostgreSQL has four modes, a foreign key takes the
weakest on a parent that may be the hottest row there is, and at READ COMMITTED a write works on
whatever version it finds.

## Pins

A lock that guards no change is a *pin*. It lies beside the row's writer or tally, in the same entry
and with the same queue, and one table of conflicts judges all three.

The other design gave each row a companion key, on which KEY SHARE is a shared lock and a deletion an
exclusive one. It was rejected on paper. A deleter holds the row while it waits for the companion, so a
child that then updates its parent deadlocks with it, where PostgreSQL lets the child go first. With one
queue, a waiter holds nothing.

**Fairness.** PostgreSQL lets a new sharer pass a waiting writer, which can starve it: on a hot account,
for ever. Strict order makes deadlocks that PostgreSQL does not have, through waiters that hold nothing.
So a sharer defers to a waiter for two sweeps, at most 100 ms, and then goes in. Brief holders drain in
that time, and the detector needs no second kind of edge.

**NOWAIT and SKIP LOCKED wait for a holder that is committing.** Its client may have its answer before
the shard hears, and the next thing that client does may be to try the row.

**Too many.** A pin has no row to spill. Spilling it as a write of the same row would make a version,
and so fail other writers with 40001. Refusing would fail a large COPY into a table with a foreign key.
So past 32 MiB a transaction's pins become *blankets* over ranges of keys, which keep out too many but
never too few. (A blanket now also has a hash of each key, so it keeps out nobody else, and
[those spill to the store](bugs/bx-locks-fill-a-node.md).)

## Late copies

A late copy of a write used to fail on a conflict with its own commit. On the newest version it meets
none, and its late prepare would be found committed and applied again. The simulator showed that in 2 of
600 seeds at READ COMMITTED. Blind transactions are guarded by a memory of arrivals, which lasts seconds;
these may live for hours.

A leader now numbers each participant's *stay*, and a prepare names it where it used to name a term. A
late write may take a lock until the sweep, but no prepare matches it. Nothing has to be remembered.

## Spills out of order

A spill's stamp is its transaction's start, and may now be older than the version that it replaces.
A fresh stamp for each lot would have meant many stamps for one transaction, everywhere. Instead the one
function that walks a row's history steps over such stamps (`Versions::earlier_row`), at a few lookups
for each, however many versions there are.

## What failed

- **Waiters for a spilled row were first woken in no particular order.** They used to hold a lock, which
  does not suit pins. The rerun of a deadlock's victim then won the same row every time, and one seed of
  600 never finished. They are woken longest waiter first.
- **An insert over a deletion newer than the snapshot** was let through, as in PostgreSQL. The simulator's
  model refused it in 12 seeds of 600, rightly: that is not snapshot isolation. It is still a conflict.

## The cost to a transfer

No new message, task or allocation. The future of a fused write went from 1,360 bytes to 1,240, since
waiting is now boxed. A participant grew from 392 bytes to 552, and a lock from 128 to 160.

# Indexes, foreign keys and upserts

## The problem

A row, its index entries and its parents hash to different shards. Every constraint must hold across them at each isolation level,
and a transfer that has them should still go blind.

## Rounds

All of an insert could go in one round. But two clients that insert the same row, as a retry does, would then each win one of its
keys, and one would get 40P01 where PostgreSQL gives 23505. So keys that a rival may also want are claimed in turn: the row's,
then each unique index's. Other entries go with the first round in which the row is surely ours. If a default draws the key, that is
the very first, so a row with a serial or a random key, one unique index and any others takes one round, parents and all.
A blind transaction sends everything at once, since it never waits.

## A statement must not see its own writes

1. **Number the statements at the shards**, as PostgreSQL does. Every lock and spilled row would keep a version for each. Not built.
2. **Hide tables, and hold back the rest.** Chosen. A statement's reads skip its transaction's writes to any table that it had not
   written before, which costs nothing and lets `INSERT INTO t SELECT FROM t` stream. Only if the table was written before, and the
   statement reads it other than to choose rows, are its changes kept in memory until it has read everything.

Keys that rows and unique entries move to wait until all the old ones are free. PostgreSQL checks row by row, so `SET n = n + 1`
fails or not by the order of its heap. Ours has another order, and must not fail where PostgreSQL might not.

## Foreign keys

A child locks its parent in the request that writes it. Nearly always the parent is there, and then nothing is left to check, even if the key
is deferred. So Django, which defers every key, pays nothing at its commits. Only a missing parent is remembered. What is checked later is not an
event but a state, "no child has these values unless a parent does", so nothing need be forgotten when the child is deleted or rolled back.

A parent that goes looks for children at a fresh timestamp, by an ordinary planned statement. Review found one hole in that. A child whose primary key
changes is deleted and inserted, and a cascade that waited for the old key finds nothing there. So a row that moves locks its parents
again. The simulator shows an orphan without that, within 70 seeds.

While a unique index is being built, two rows may share a key in it. Deleting one must not remove the other's entry, so removal names the bytes that it expects.

## Upserts

Reading first and then writing would lose races, and at READ COMMITTED would need a retry that can starve. Instead the shard, holding the key, either
inserts or says what is there. A conflict in a secondary index keeps no lock on the entry, since updaters take the row first and the entry second.
The row is then locked, and tried again if it has left the key meanwhile.

## Sequences

`nextval` must be in order across coordinators, and never repeat. These were weighed by their round trips, and at first only the last was built.

1. **A small transaction for each batch of calls.** It holds a lock for three round trips, and each thread of each coordinator queues for it.
2. **Logging 32 numbers ahead**, as PostgreSQL does. Leaders move often here, and each move would leave a gap.
3. **One command in the shard's log.** The leader works from its last proposal without waiting for it, so any number of calls share
   one round and one fsync. There is no lock and no timestamp. The position is an ordinary row, overwritten in place, so splits and copies needed no change.

That round cost a transaction with a serial two hops (14 for `ledger`, where 12 would do), so the second was built after all, with its gaps closed:

- The row runs 32 numbers ahead, and the next 32 are logged when half are gone. The reserve doubles, up to 1,024, whenever draws outrun the log.
- A leader logs the true position as it hands over or splits, and when a sequence has been idle for a second. So only a crash leaves a gap, as in PostgreSQL.
- The log round had also proved that the leader still led. Asking the followers instead would cost the same two hops. So the answer names the
  leader's lease, the coordinator compares that with a timestamp that it asked for alongside, and a successor moves no sequence until the lease is over.
- If the lease falls short, drawing again would leave a gap under a sound leader. So the coordinator asks that leader to confirm itself, and keeps the numbers.
- A draw that waited for a new leader timed out and was sent again, and both copies then drew. A story caught the gap, and the request is now cancellable.

A request that arrives twice only wastes numbers. But a late copy of `setval` would take the sequence back, so it bears a timestamp.

At first a transaction drew by the definition in its snapshot, and so went on with the old counter after a `RESTART`. Now it asks for the newest catalog after each draw.

## Evidence

`sim/tests/constraints.rs` tells the races at each level. The sideshow `constraints` runs them under random faults, and each of seven planted bugs was caught
within 70 seeds.

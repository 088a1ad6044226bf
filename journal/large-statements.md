# Statements that are larger than memory

Every written row was a lock in its leader's memory, at about 256 bytes besides the row, and a prepared
part in each follower's. [One COPY of 4 million rows](memory.md) took a node to 929 MiB of 1,024. The
coordinator found all the keys of an UPDATE before it changed any, and refused one of 10 million rows.

## Where the rows wait

| | store writes for each inserted row | times through the log | commit takes |
|---|---|---|---|
| a space of their own, then stamped into place | 3 | 2, as replicas apply without reading | as long as the COPY |
| in place, then stamped | 2 | 2 | the same, in the background |
| **in place, and never stamped** | 1 | 1 | one entry |

Those are counts, not measurements: only the last was built. With three nodes, each applies every row.

A spilled version bears its transaction's start. Starts and commits come from one oracle, so the two never
coincide, and a small replicated table says which starts are open, and when the others committed. An entry
is forgotten once the horizon passes its commit, because every snapshot is then above both timestamps. A shard
with no recent large transaction has an empty table. It replaced preparing and finishing in many parts.

The prices:

- The sieve must stop at the oldest start in the table, and not at the horizon.
- A rollback has no list of rows. It scans each table from the transaction's first key to its last.
- A reader that may not see a spilled row looks up the version before, as an old snapshot does. That is the
  slow sum below.
- A blind transaction cannot spill, since it may replace versions that are newer than its start. A large one is
  run again with a snapshot.

## What went wrong

**Waiters had no place.** At first a writer that met a spilled row let go of its lock, and waited for the
spiller to end. With every write spilled, the simulator found a livelock in about 1 seed of 230: a deadlock's
victim was rerun, took the row before the old waiter woke, and deadlocked with it again. Now the first waiter
keeps the lock, the rest queue as usual, and only the spiller goes ahead.

**A rollback held its rows to the end.** A row that someone waits for is now undone in the next step.

**Lookups were the largest cost.** A leader looked up each new key, through a filter in each of several files.
A request whose keys ascend is now read in one pass, on another thread (`shard/src/preview.rs`). For 10 million
rows, the busiest node's main thread went from 18 s of processor time to 6 for a COPY, and from 37 to 12 for an
UPDATE. The second build also had other trimming of the write path. A COPY in no order still looks up each row.

## The coordinator

An UPDATE or DELETE changes rows as its search finds them. The search is merged into key order, which keeps
the order of locking, and gives every batch rows for every shard. The same merge streams `ORDER BY` the primary key.

A cursor must not see its transaction's later writes. Numbering each statement's writes would have put a number
in every lock and spilled row. Instead a cursor on a table that its transaction has not yet written asks the shards
for none of its writes, which costs nothing. Otherwise its remaining rows are read into memory before the table
is written again, within the [limit](../docs/reference/limits.md) for a sort.

## Measured

    bench/memory target/release/ledgerline --only large --rate 200

40 million rows of two bigints; three data nodes and a coordinator at the default 1 GiB; 200 transfers a second
and an audit each second beside them. All on one otherwise idle machine of 8 cores, where the transfers' p99 was
3 ms with nothing beside them. The COPY makes 0.7 million rows a second.

| | seconds | transfers' p99, ms | longest audit, ms | peak so far: data node, MiB | coordinator |
|---|---|---|---|---|---|
| COPY FROM | 58 | 37 | 47 | 347 | 29 |
| UPDATE of every row | 95 | 45 | 71 | 422 | 34 |
| COPY TO | 8 | 14 | 35 | 422 | 34 |
| `SELECT *` by a cursor | 11 | 9 | 26 | 422 | 34 |
| the same in key order | 12 | 14 | 27 | 422 | 34 |
| a sort, refused with 53200 | 1.1 | 59 | 51 | 422 | 498 |
| DELETE of every row, then rolled back | 81 | 49 | 73 | 433 | 498 |
| an UPDATE of its last row, during the rollback | 0.1 | 20 | 36 | 433 | 498 |
| a sum, during the rollback | 114 | 34 | 93 | 447 | 498 |
| DELETE of every row, behind the rollback | 93 | 430 | 756 | 447 | 498 |

Once, by hand, a COPY of 12 million rows ran through the joining of a fourth node, three splits and a
move, and committed every row.

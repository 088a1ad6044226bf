# SERIALIZABLE: somebody always wins

## The problem

A serializable writer prepares, takes its commit timestamp, and has the shards check that what it read
is unchanged at that timestamp (`isolation.md`). That was safe, and failed to make progress in two ways.

- **Rivals killed each other.** A prepared row counted as a change. Eight clients that each summed ten rows and
  updated one committed 22 times in 5 s, since each met another's prepared row, often of one that was already aborting.
- **Readers starved a writer.** A reader that meets a prepared row pushes its commit later, and the home must then check
  the reads again while it holds readers back. It gave up after 50 ms. A lone writer that had summed three million rows
  could never commit beside one reader of its own row.

## Rivals

The figures are commits in one simulated second by eight such clients. One client alone makes 72.

| | commits |
|---|---|
| a prepared row is a conflict | 6 |
| the older pushes the younger; the younger waits, then asks the older's home whether it committed below it | 40 |
| the same, and a home whose second check fails hands the commit back instead of aborting it | 21 |
| the same, but the younger fails if the older has committed at all (chosen) | 56 |

Wait-die, in which the younger fails, was rejected on paper: it can fail on an older rival that is itself aborting, and
such a chain need never end. Pushing and waiting in order of age is wound-wait, with a push for the wound.

Asking the home was exact, and we expected that to be best. But a waiter that passed because its rival had committed
*above* it had nearly always been pushed past that rival too. It went on to fail at its home, 12 ms later, with the
other waiters in a convoy behind it.

A row that a large transaction has spilled was a conflict too, so two large rivals could also kill each other. The check
now looks beneath the spilled version.

## Readers

- **Read locks**, held from the check to the decision, would need no second check. They must survive a failover, so every
  shard that was read would pay a Raft round, and a prepare would have to wait. Not built.
- **Each table's last commit timestamp** would make most checks free. It does nothing for the usual case, a report on
  last month's entries while today's are being inserted. Not built.
- **Remember the span** (chosen). A row changes only while it is locked. So a leader that has scanned a long span notes
  each lock that is released in it, and the second check looks only at those keys and the ones still locked.

The second check is still a round trip, which on a slow network can itself pass 50 ms. So the home now hands the commit
back when it runs out of time, and allows twice as long at the next attempt, up to 1.6 s. Only readers of that
transaction's own rows wait for it.

## Two wrong answers

- A duplicate key is `40001`, not `23505`, if the snapshot lacks that row and what the transaction read has changed. It
  chose the key from a stale `max(n)`, and a retry will succeed. PostgreSQL says the same.
- A foreign key's parent was never in the read set, since it was locked. A rollback to a savepoint gave the lock back, and
  a write skew committed. Each savepoint now keeps the rows read under it, which join the read set if it is rolled back to.

## A check that could not fail

The check must be a read at the commit timestamp, raising the floor and needing the lease. Leaving that out survived
5,000 seeds, because the cycle shows only if a third transaction's snapshot falls between two commits. The workload now
asks for each writer's commit timestamp, and demands that it missed nothing that committed below it. That caught the bug
at the 826th seed, and two stories catch it at once.

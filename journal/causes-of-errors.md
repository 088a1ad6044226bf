# Every error needs a cause

**The problem.** The simulator's checker compared every answer with a model, but let 40001, 40003, 40P01 and 57014 pass
unexamined, and the sideshows also 53000, 54000, 55P03, 57P01, 08006, 72000, a lost connection and six complaints about names.
A database that failed one transaction in ten for no reason would have passed. That matters most when the commit protocol
changes, since its likeliest new bug is a needless abort.

## What counts as a cause

`crates/sim/src/check/causes` reads two records: all that clients sent and heard, and every fault of every machine.

| error | needs |
|---|---|
| 40001, a conflict | At REPEATABLE READ, a rival that wrote one of its rows and may have committed during its life. At READ COMMITTED, a change to its table's definition. At SERIALIZABLE, any overlapping transaction where either of the two writes a row that the other touches. A transaction that only reads never has a cause. |
| 40001, an outage; 08006 | A fault during its life or in the 2 s before. Another coordinator's fault does not count, nor a wall clock that is set, nor a move or a split. |
| 40003 | The same, and it had asked to commit. |
| 40P01 | A cycle of statements in flight, each wanting a row that the next had already taken, or was taking among several. |
| 57014 | A cancel for its connection, or a `statement_timeout` that was set and had elapsed. |
| 55P03 | Another who may have held the row, and `NOWAIT` or a `lock_timeout` that had elapsed. |
| 53000, 54000, 57P01, 72000 | Enough others at that row or coordinator; a tiny undo limit; a stop; an import, a fault or real age. |
| a lost connection | Its own coordinator went down or was stopped, or a fault may have cost it a session's lock. |
| "already exists", "does not exist" | Someone may have made the name so, and nobody had certainly changed that since. |

## Choices

**From outside, not from the nodes.** The nodes could say why they failed a transaction, and name the rival. That would be more
exact, but the check would then believe the code that it checks, and break with each change of protocol.

**From the text of statements.** The main workload knows which rows its statements touch, but each sideshow would have had to
say so too, and so would every later one. A small reader of SQL gives a footprint for all of them. It may be too large, never
too small: any condition but one on `id` means the whole table, and tables with an index or a foreign key count as one row.

**Faults are recorded by the simulated world**, not by whoever causes them, so that stories which crash a machine by hand are covered.

## What it found

The first 1,041 seeds gave eight failures. Two were one bug: a session [deadlocked with itself](bugs.md). Six were the checker's: a
session that has lost its lock is ended, and a client that writes first never reads why. Two later seeds, 1782 and 5090, were
deadlocks between transactions that shared no row, under a limit so small that their locks had become blankets. That is by design,
is now in the guarantees, and is allowed only under such limits.

Each kind of error has a planted bug that gives it without cause. These are the seeds, counting from 0, that had run when each was caught:

| planted bug | error | seeds |
|---|---|---|
| `time-out-a-lock-wait-at-once` | 55P03 | 4 |
| `time-out-early` | 57014 | 6 |
| `cancel-a-bystander` | 57014 | 6 |
| `call-a-deadlock-unknown` | 40003 | 8 |
| `take-a-missing-row-for-a-conflict` | 40001 | 10 |
| `abandon-a-slow-client` | 40001, an outage | 11 |
| `take-a-chain-for-a-cycle` | 40P01 | 12 |
| `wait-behind-ones-own-blanket`, the real bug | 40P01 | 59 |

## What it cannot see

- A cause that was there but was not the reason. Under constant faults nearly every outage is excused, so a needless one is
  caught only in the calm stretches, and in the runs where only other coordinators fail.
- Lock modes: two who share a lock count as able to block each other.
- Whether 23503, 23505 and 23514 are true in the sideshows on constraints and definitions, which have no model of their rows.
  In the main workload and in `savepoints` they are checked exactly.

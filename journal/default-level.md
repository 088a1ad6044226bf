# The default level: no read is older than a lock

## The problem

Two withdrawals each lock an account, sum its entries and add a debit. At snapshot isolation both commit, and the balance is -100. The second's snapshot is
from before its wait, and the first changed no row that the second locks, so nothing moved it. PostgreSQL does the same at REPEATABLE READ, but its default leaves 0.
Get-or-create had the same fault: `23505`, and then no such row. Programs are written for that default, and audits rely on ours being one snapshot.

## The rule

Where no level was named, every *sight of the present* raises a fence: any lock, taken or refused, and so any write, collision or skipped row. A read behind a fence
must give what it would give at a timestamp taken after the sight. All of a transaction's reads are still of one snapshot. If both cannot hold, the client gets `40001`.
`coordinator/src/fence.rs` has the mechanism.

## Options

Only the last was built. The others were rejected by argument or by counting hops, and were not measured.

| option | why not |
|---|---|
| make READ COMMITTED the default | An audit of several statements that names no level would tear. |
| refresh at each lock | Every write would pay four hops more: an interactive transfer would take 40, not 28. |
| refresh at the next read, and fail if any earlier read has changed | A queue's worker has scanned rows that its rivals change at once, so every read after its claim would fail. And *n* reads between writes would check *n*² notes. |
| check only the new read, and never move | The withdrawal would get `40001` whenever it had waited. |
| **read at the fence; then either move, or show that this read was the same at the snapshot** | Chosen. |

Reading at the fence's timestamp is what made the last simple. The answer is right whichever check passes, so nothing is read twice, and a scan whose early pages were
unchanged can still move the snapshot for a later page. A transaction with at most 64 keys in its notes tries the move first, beside the read. Any other checks the new read first.

Hops, from `testing/sim/tests/hops.rs`, a statement at a time:

| form | hops |
|---|---|
| a transfer that only writes | 28, as before |
| the ORM's: two `FOR UPDATE`, two updates, an insert | 36 at the default level, with no fence crossed. It takes 44 at READ COMMITTED |
| update, then read that row back | 24. A row that is held needs no fence |
| read, then update another row | 24 |
| update, then read another row | 28: two for the timestamp, and two because confirming the locks takes a round of the replicas |

## What counts as unchanged

Notes carry the columns that were used, those of filters included. A shard compares those columns of the two versions, and passes over a prepared write that spares them.
A row that comes or goes always counts. Named levels keep the coarse test, in which any new version is a change.

A scan is noted as its span, and not as its filter. So without an index on `account`, another account's new entry counts as a change. That only costs a `40001`.

## One statement

A statement with a locking clause or an advisory call has its other reads checked after its last lock. Two things are exempt, as they are at READ COMMITTED:

- **The search for the rows to lock.** It must come first. Checking it would fail every claim from a busy queue.
- **The locks of the statement's own writes**, which count from the next statement. Otherwise `INSERT INTO totals SELECT sum(balance) FROM accounts` could never finish under load.

If that check fails, the statement gives back the session locks that it took, since its client was never told of them.

## Collisions

A `23505` is a sight, so the next read finds the row. But a transaction that has already been told that the key is absent can never be shown it. Under a savepoint, where its
client could go on, it gets `40001` in place of the `23505`.

## Definitions

A read cannot move the snapshot into another epoch, because its plan is made by then. At first that was the whole rule, and it would have failed every migration that reads a busy
table after its `ALTER` or `LOCK`. So a statement that starts behind a new fence, on a coordinator that knows of a later epoch, first tries to move across it. It does so only if
a commit in that epoch would be admitted.

## What went wrong

- The simulator's main workload asks for `snapshot_timestamp()`, writes, and then reads hot rows. A snapshot that its client knows cannot move, so those reads began to fail.
  Exempting such a transaction would have been a silent hole. The workload now names REPEATABLE READ, as any program of that shape must.
- A write that matches no row is a read too. `UPDATE ... WHERE id = 4` behind a lock missed the row that the last holder had inserted, so such answers are checked, and retried.
- The first workload never caught a planted bug in that check: the transaction always failed later, at its sum, before it could commit its evidence.
  The second relied on a `23505`, which the rule for collisions then turned into `40001`. The workload now remembers which rows have been acknowledged.

## What stays silent

- A transaction that polls, or hears of a commit outside the database, did not see it. That overdrew an account, and [has its own rule now](stale-reads.md).
- One that draws 5 and then updates a row can commit after one that drew 6. A named level refuses that.
- A read *before* a lock is as old as it was, as at READ COMMITTED.
- `SET TRANSACTION SNAPSHOT` asks for the past, and so counts as naming a level.

## Tests

`testing/sim/tests/waits/default_level.rs` has the stories. The simulator's `default-level` workload has tellers and get-or-create under faults, and catches five planted bugs.

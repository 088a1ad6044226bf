# The default level never acts on a stale read

## The problem

Two requests each begin a transaction and load their user. Then they take turns under a lock outside the database, such as one in Redis. Each sums a wallet of 100, and withdraws 100.
PostgreSQL's default leaves 0. Release 0.4.1 left -100, with no error: the second sum was of a snapshot from before its turn, and two inserts do not conflict.
It was found by trying the database as a payments company would. [The default level](default-level.md) covered only locks that the coordinator can see, and the manual said so. But the code is right on PostgreSQL.

## The rule

A statement that arrives after the transaction's latest timestamp was requested must read what it would read at a later timestamp. The snapshot moves there if it must and can.
Otherwise the read is as of the snapshot, and the transaction is *stale*: it may read on, but gets `40001` from a write, a lock, or the commit of an earlier write.
`coordinator/src/freshness.rs` has the mechanism, and `testing/model/src/stale_reads.rs` the model.

## Options

Only the last was built. The others were rejected by argument or by counting hops.

| option | why not |
|---|---|
| make READ COMMITTED the default | An audit of several statements that names no level would tear. |
| fail a stale read at once, as behind a lock | Audits would fail. The model shows it (`AllFencesAreStrong`). |
| check all later reads once, at the first write | Audits would pay nothing, and writers one check. But the snapshot could not move, since the old answer has been given. A row that changed *after* it was read would count too. So any change to any row that was read would fail the writer, which is nearly SERIALIZABLE. The example above would get `40001`, where it now gets the right sum. |
| answer at once, and check in the background | No hop, but again no move: any change between the snapshot and the read fails the writer. |
| treat each statement as a lock, with the existing fence | A timestamp, then the read, and perhaps then the check: 2 or 4 more hops for every read, 36 or so for sysbench. Trying the move first at each statement checks *n*² keys. |
| a new request: scan, and say whether anything there is newer | It would save a scan's 2 hops, which is 8 of sysbench's 108, and 12 of its 78 messages. The shard would still pass over the range twice. Left until a profile asked for it, which [one did](straight-path.md#reads-that-their-shards-vouch-for). |
| **three paths, by the kind of read, with no new message** | Chosen. |

1. **Up to 16 keys** use `ReadNewest`, which early reads already had. It answers only if the newest row is that of the snapshot, and names the leader's lease. The fence's timestamp is fetched beside it, as the proof. No hop is added, and no request to a shard.
2. **A scan in a transaction that has read only a few keys** is made at the fence, beside a move. Once the snapshot is there, no further page needs a check. So `BEGIN; SELECT 1;` and then a large report scans once, not twice.
3. **Any other read** is made at the snapshot while the timestamp is on its way, and is then checked. That adds 2 hops, where the lock fence's order adds 4. If it is stale, the right answer is in hand already.

If the check finds a change and the snapshot cannot move, the answers at the two timestamps are compared. The check goes by ranges of keys, so without this, a sum over an unindexed column of a busy table would always be stale.

## What it costs

From `testing/sim/tests/rules/read_then_write.rs`, on three data nodes. Each statement is awaited. "Before" is the same build with the arrival fence taken out by a planted bug.
Messages are all that the coordinator sends during one transaction that runs alone.

| transaction | hops, before | after | messages, before | after |
|---|---|---|---|---|
| sysbench's `oltp_read_write`: 10 point reads, 4 ranges of 100 rows, 4 writes | 98 | 108 | 41 | 78 |
| TPC-C's new-order, with 10 lines and a statement for each row | 256 | 256 | 118 | 120 |

Sysbench's 13 later reads each take a timestamp, which a busy coordinator shares among its sessions. Its four ranges are each checked at every shard.
A new-order has one later read before its first lock. The rest follow a lock, and had a fence already.
Transfers that only write, and `SELECT ... FOR UPDATE` by key, gain nothing: `hops.rs` and `costs.rs` have their bounds as before.

The share that gets `40001`, with one seed. The table has 10,000 rows, and the skewed runs send three accesses in four to a tenth of them.

| transaction | clients | transactions | before | after |
|---|---|---|---|---|
| `oltp_read_write`, uniform | 8 | 800 | 0.3% | 1.3% |
| the same | 32 | 960 | 1.5% | 3.4% |
| `oltp_read_write`, skewed | 8 | 800 | 2.4% | 6.6% |
| the same | 32 | 960 | 10.1% | 19.6% |
| new-order, 2 warehouses | 8 | 800 | none | none |

Sysbench itself agrees, on real processes with 4 threads and two tables of 10,000 rows. Its default distribution sends most accesses to a hundredth of the rows. For 600 commits it then retried 43 times on 0.4.1,
and 120 times now. With `--rand-type=uniform` it retried on neither. That is one run each, of a release build and an unoptimised one, so it says nothing of speed.

So a mix of range reads and writes fails two to five times as often. A transaction goes stale only if an earlier read *and* a later one have both changed. READ COMMITTED has neither cost.

## Keeping audits safe

Before this, a transaction that only read never moved its snapshot. Moving it opens three ways to fail, each closed:

- A cursor that has yet to read cannot give its rows from a later snapshot. So no arrival fence moves the snapshot past an open cursor.
- In a later catalog epoch, a table that the audit has yet to read may be gone. So a transaction without locks moves only within its epoch.
- The check needs the oracle, and a move needs other shards. If either fails, the transaction is marked with that error, and the read is answered.

`READ ONLY` is exempt only if it was in force at the snapshot, under no savepoint. One that is set later may follow a write, and one under a savepoint can be undone.

## What went wrong

- The design had a stale read made at the fence, and then again at the snapshot. That is so only on the second path. The third reads in the other order, which is cheaper, and must instead read again if the snapshot has moved under it.
- A row that is shown to be the newest need not have been the same at the fence. Another read of the statement could move the snapshot there without having checked it. So that path gives way once a move has begun.
- About twenty stories used `BEGIN; SELECT 1` to hold an old snapshot. Having read nothing, such a transaction now moves freely. They name REPEATABLE READ, and so do those that still passed, which would have stopped testing old versions.
- The new rule hid two older planted bugs. With no lock fence at all, 512 seeds found nothing, since a teller that summed an old snapshot was now stale, and never withdrew. The workload now checks each read behind a lock directly.
  `forget-earlier-statements-reads` now needs a commit during the statement, which its story stages.
- The workload first wrote `id = 2 * 0`, which the checker took for row 2, so it found no cause for a right `40001`.
- A story expected an audit to go on for seconds without any oracle. It cannot, and could not before: its privileges must be confirmed again.
- `nextval` was allowed at first. But no rollback undoes it, so `CASE WHEN NOT EXISTS (..) THEN nextval(..) END` acted on a stale read. It is now refused, as `setval` was.
- "Relation does not exist" did not mark the transaction, though a client or a handler can act on it. A failure to bind now does, even at a Parse, if a definition since the snapshot might have prevented it.
  The first try counted any definition at all, and random queries beside another client's `CREATE TABLE` then got needless `40001`s.

## What stays silent

- A read that was current when it was made, and changes afterwards. That is so in PostgreSQL too.
- A stale transaction that only reads, and then acts outside the database.
- Rows that a cursor gives are as of its opening, however late they are fetched.

## Tests

`stale_reads` in the simulator's `waits` and `rules` has the stories, and `./dev known-bugs stale_reads` the case on real processes. In the workload `default-level`, clients hear of each other's commits
outside the database, and no transaction that was given less than it had heard of may write or lock. The checker accepts a `40001` for a stale read only if a rival may have committed before that read was answered.

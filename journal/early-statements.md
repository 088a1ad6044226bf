# A statement on named rows does not wait for the oracle

**The problem.** Every statement at READ COMMITTED, and every lone read, asked the oracle for a snapshot and only then went to its shard. `hops.rs` counted 6 hops for a point read and 41 for an ORM's transfer.
An earlier attempt took the answer to hold *at* the timestamp that came beside it, and [tore reads](bugs/README.md) (B3).

**The rule** was already in the commit model, as `Proof` and `Peek`, with the faults `PeekPastAPreparedRow`, `SkipTheLeaseProof` and `TakeTheProofForASnapshot`.

| hops | before | after |
|---|---|---|
| point read | 6 | 4 |
| transfer by statements, at READ COMMITTED | 29 | 23 |
| ORM's transfer | 41 | 31 |

It saves no CPU: the same messages are sent, side by side.

## Options

| option | verdict |
|---|---|
| Run the point read speculatively, as blind transactions are, and rewind the connection if the proof fails | Not built. Privileges, gates and descriptions would each need a second check |
| Only fetch the row early, and offer it to the plain path as a cache of one row | Chosen. The statement is planned, authorized and run under its real snapshot |
| The same for writes | Impossible: a write is an effect. It runs under the savepoint that READ COMMITTED has anyway, and is rolled back if unproven |
| Let an early write wait for its lock | Rejected on paper. A waiter first judges its filter by its snapshot, which is stale here. `UPDATE ... WHERE id = 1 AND state = 'new'` would wait where PostgreSQL answers at once |
| Only statements on one row | Widened to 64 named rows. Once all are locked their newest versions stand together, which READ COMMITTED relied on already |

## What the model did not show

- **A row can be newer than the proof.** It may then bear an enum label that the plan lacks, or follow a revocation. So the shard answers only if the row was the same at a timestamp from before the statement.
- **The first statement has no name yet**, so it takes a spare timestamp, up to 200 ms old. That would have changed who is youngest in a deadlock, and let `txid_current()` go backwards. Both now go by the proof.
- **A retried statement keeps what it read among its transaction's premises.** After an early run under an old plan, that would have failed the commit. The whole draft is put back.

## The cost

A run that is refused costs a rollback: 2 hops more than before. A statement that is mostly refused, such as one on a hot row, is seldom tried early.
A write that a deposed leader has answered fails its transaction with `40001`, where it used to wait for the successor.

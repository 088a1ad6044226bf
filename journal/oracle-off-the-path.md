# A statement does not wait for its snapshot

**Guessed snapshots and buffered rows were removed. `d6066e1` is the last commit that had them.** Each could show half of a transfer
([B3](bugs/b3-guessed-snapshots.md), [B4](bugs/b4-buffered-row-of-a-lost-lock.md)). What this says of whole transactions and of the oracle's round trip still holds, but for the counts of hops.

## The problem

With 64 connections an interactive transfer ran at a third of PostgreSQL's rate. Latency was the count of
network hops, which `sim/tests/hops.rs` now measures by giving every link the same delay and the disks none.

| one-way hops, the client's included | PostgreSQL | at `6fa9691` | with all that is below |
|---|---|---|---|
| a point read | 2 | 8 | 4 |
| a statement at a time | 12 | 28 | 24 |
| the same at READ COMMITTED | 12 | 36 | 24 |
| an ORM's: two `FOR UPDATE`, two updates, an insert | 16 | 52 | 28 |

Eight of the 24, and of the 28, were the commit, of which [one durable round](one-durable-round.md) then took two. The oracle cost four hops, before the first statement
could start, and at READ COMMITTED before each.

## A timestamp in two hops

The primary used to prove that it still was the primary by asking a standby, after each request came. Now the client asks both at once, and
accepts the batch if the standby's term is no later than the primary's. That is the same majority, heard after the same moment, so the
argument for strict order is unchanged. A standby that is still catching up after a restart does not answer, since its disk may be old
(`testify-from-an-old-disk` is the planted bug). If the standby is late, the client falls back on the old exchange.

A lease on the primary would also take two hops, with half the messages. We refused it, because the order of transactions would then depend on clocks.

## The first request goes beside the snapshot

A statement that names its rows by key is sent to its shard at once, on a *guess*: a recent timestamp and the schema of that moment. The real
snapshot is asked for at the same time, and nothing is shown until it has come and three things hold (`txn/src/guess.rs`):

| check | without it |
|---|---|
| The snapshot has the guessed schema epoch. | A write misses a new index or constraint. |
| The shard leader's lease covers the snapshot. | A deposed leader shows a stale row. |
| Above READ COMMITTED, each row is now locked, and was unchanged since the guess. | A row that the statement passed over changes below its snapshot. |

Otherwise the statement is undone and run in the plain way. A read may guess only if it is the sole read of its snapshot, and it still asks
about a prepared row. `model/src/guess` checks these rules exhaustively, and fails without each. **It was written after the code, not before.** It found nothing new.

A transaction needs a name before its first request, and the name was its snapshot. Each batch from the oracle now brings spare timestamps,
which serve as names for 200 ms. So the first statement after a pause still waits for the oracle, for two hops.

## Rows that are already locked

An ORM locks a row, reads it, and writes it back. Nobody else can have changed it, so the coordinator works out the update itself and sends the
row with the prepare (`txn/src/buffer.rs`). That saves two hops for each. We did not buffer other writes: their count, or a CHECK, needs the shard's row.

## What went wrong

- **Spares are older than the present.** The horizon trailed the present by the retention and one round, so with little retention a transaction was too old as it
  began. Nine of 1,058 seeds found it.
- **Undoing a lost guess could fail**, at a shard that had dropped its undo notes for want of memory. A shard now always keeps the last few,
  and a larger statement does not guess.
- **A lost guess did not take back a buffered row.** An update of a locked row is made at the coordinator, and its index entries then go to a shard, on the guess.
  If that was lost, the statement ran again on its own result: `balance + 1` was added twice, and an absolute `SET` left the old index entry behind. Each fast path had
  its stories, and none had both. The sideshow `payments` found it in its 214th seed, once its table could gain an index.

- **A lost guess ran an update twice.** The row had been changed in the coordinator's buffer before the write to an index lost the guess, and the second run started from the
  changed row. No staged story joined the two shortcuts. The first seeded workload that did found it at seed 213, and a recording of real clients showed the same symptom.

## What is left

The aims were 20 hops and 24, and we reached 22 and 26. Of the 22, ten are the client's, six the three writes', four the prepare's and two the commit timestamp's. That is
asked for after COMMIT arrives. With an earlier one, a write could still commit after a revocation had been acknowledged, as though before it. We did not try that.

A transaction whose lock has died with a leader can still be shown its buffered row. It learns of the loss at its next request to that shard, and cannot commit.

Nothing guesses at SERIALIZABLE or under a savepoint. Those still gain the two hops of the faster oracle.

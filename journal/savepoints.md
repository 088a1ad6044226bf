# Savepoints and advisory locks

## Savepoints: who keeps the undo

ORMs wrap nearly every write in a savepoint and seldom roll back. When they do, it is after an error,
with a write perhaps half done at one shard, waiting at a second, and lost on its way to a third.

| | for | against |
|---|---|---|
| compensating writes from the coordinator | shards keep nothing | every write must send its old row back; what a failed or cancelled write did is unknown; a load fills the coordinator |
| a journal at each shard | it has the old row at hand, and knows how far a write got | it must be bequeathed and split |
| versions in the store for each savepoint | no bound | a row could have several uncommitted versions, which every reader would have to know |

The journal was chosen, on paper. SAVEPOINT and RELEASE send nothing. A shard notes nothing under a
savepoint that was set before the transaction came there, since going back is then letting go of all.
Otherwise it keeps up to 32 MiB, and beyond that forgets: the transaction can still commit, and only a
rollback to such a savepoint fails, with 54000. At a node that holds much, the notes now
[spill to the store](bugs/bx-journal-forgotten-at-a-handover.md), so that a handover forgets none.

A rewind takes the number after next among the transaction's requests. So the one write that may be
outstanding is a stale duplicate whenever it comes, and the coordinator need not learn its fate.

**What failed.** A deadlock's victim that went back to its savepoint and tried again was at once failed
for a second deadlock, which did not exist: the detector still had the winner's wait. A shard now
reports its waits afresh after a rewind.

## Advisory locks: how not to lose one silently

A session's lock may be held for hours, must die with its coordinator, and must be seen by the deadlock
detector. Making it a durable row would let it outlive a leader, but not help with the rest: a dead
coordinator is known only by its silence, so a live one can always lose its lock, and must be fenced.

So each is an ordinary pin, held by a *standing* transaction with no snapshot, and the work went into the
fence. Checking the lock just before committing is not enough. It can be lost just after, and the next
holder can then read past the prepared rows, which will commit above its snapshot. So a transaction first
pins the session's keys itself, and then has the leader attest that the standing ones never lapsed. Its
own pins are prepared with it, and the next holder waits for them. That costs such a session's commits
two more round trips, and they are never blind.

One standing transaction for each lock, rather than one for the session, needs no request to release a
single key, and no stale report can name a lock that the session holds now. The price is that each write
lists them all, so a session may have 4,096.

A leader's crash ends the sessions whose locks it held. A handover or a split does not.

The bound on the journal has since gone: see [undo-and-cursors.md](undo-and-cursors.md).

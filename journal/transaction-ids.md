# Which transactions are open

The usual safe poll of an outbox takes the rows whose `pg_current_xact_id()` is below `pg_snapshot_xmin(pg_current_snapshot())`. In 0.4.1 an id was the transaction's start timestamp, and nothing knew which had ended, so the second function was refused.
A wrong `xmin` loses messages in silence, so the answer had to hold through dead coordinators and changes of leader. The options were judged on paper, and only the last was built.

| option | why not |
|---|---|
| garbage collection's watermark, below which nothing will ever commit | It is true, and free. But it trails by up to 20 s, and by any long reader. |
| ask every coordinator for its oldest id | A silent coordinator's transaction may still commit, so one dead coordinator stops every outbox. A new one may not be in the asker's map. |
| a lock for each id, which the poller lists | `ROLLBACK TO` releases the lock while the id lives on. The listing is not under the leader's lease. And a transaction that commits between the poller's snapshot and its listing is in neither. |
| a row for each id, with the id being that row's commit timestamp | Safe, but the row cannot hold its own timestamp. Only a lower bound of each open id is known, so `pg_visible_in_snapshot` would call visible rows invisible. |
| **a row for each id, with the id chosen a little ahead** | The registration must commit before its id, and the transaction after it. Every snapshot is then exact, by ordinary MVCC, and no protocol changes. |

The first guess at the id was the transaction's start, as before. That fails at once: a poller can pass the start before the transaction has asked for its id.

## What it costs

A transaction that asks for its id makes a side commit first, and its own commit reaches one more shard and waits for a timestamp. Others pay nothing.
Three runs of `BEGIN; INSERT; COMMIT`, in turn with and without the id, on a debug build and a machine with a load of about 60:

| clients | without, ms | with, ms |
|---|---|---|
| 1 | 8.4, 9.5, 9.6 | 24.4, 26.8, 26.4 |
| 16 | 14.0, 15.0, 15.6 | 39.3, 37.2, 43.0 |

So such a transaction takes about 2.7 times as long: its own work, the registration, and the wait for its id, which leads by twice a registration's usual time. A longer transaction hides that wait. A blind commit would make the registration cheaper, and was not tried.

### A shorter lead

The lead need only cover the time until the registration is *stamped*, and the oracle syncs after that. Twice the whole registration was therefore far too long, by more the slower the disks were.
It is now twice the time until the stamp, or the whole registration's time if that is longer, which costs nothing. The commit also deletes the id's row while it asks whether the id has passed, and not afterwards.

In the simulator, with commits carried, a one-row transaction takes 13 hops. With its id it took 24, and now takes 22. If a sync lasts ten hops, it takes 23 without an id and 42 with one, which is 1.8 times, and none of that is a wait for the id.
On real processes, one client's median time with an id was 2.3, 2.7 and 2.9 times that without, and is now 1.4, 1.4 and 1.8 times. The id added 1.6 to 1.9 ms, and now adds 0.7 to 1.4.
The machine was busy. The earlier build was a release build and the later one lightly optimised, which flatters the ratio but not the added time.

What is left is the registration's own commit. Giving out the id before that ends would hide it, but a registration that came late would then have to fail its transaction, at every failover and every stall.

### Limits

All the rows are in one slot, so that a poll asks one shard. That shard bounds how many such transactions the cluster can make. Spreading them over a few slots would lift the bound, and was not needed to make outboxes work.

Registering only in databases that poll would have spared those who call `txid_current()` for an audit trail. It needs a setting that is safe only if it is made before any writer starts, which is the kind of rule that gets broken.

Each ended id leaves a deleted row for the retention period. A thread remembers its last `xmin`, and scans only from there.

# Notifications

**Problem.** Job queues such as River wake their workers by `LISTEN` and `NOTIFY`. A notification must reach every coordinator, only if its transaction commits, once, and in the order of the commits.
Transfers that do not notify must pay nothing.

| option | for | against |
|---|---|---|
| the sender's coordinator broadcasts after its commit | quickest | lost if it dies just then; no order between coordinators |
| rows, read from the [stream of changes](change-stream.md) | senders never wait for each other | it moves four times a second, so a worker would wake 250 to 500 ms late; every shard would keep a tail, and one that is down would stop it |
| rows keyed by transaction, found by scans | the same | a snapshot does not say in which order its new rows committed, and each scan rereads the window |
| the oracle carries the payloads | order for free | users' bytes in the one log that every commit waits for |
| **one queue of ordinary rows, whose head is locked just before the commit** | no new message, command or protocol; survives whatever a row survives | notifying commits go one at a time |

Only the last was built; the others were judged by reasoning. PostgreSQL also takes one lock for the whole server before such a commit, and holds it across its wait for the standbys.

**Reading.** Each thread that has a listener polls the head, at pauses that double from 1 ms to 20. A request that waits at the shard would spare an idle thread its 50 reads a second,
but is a new message that must survive splits and failovers. Programs and tests assume that a `NOTIFY` which has returned is heard by the listener's next query.
So a listening session asks for a read before it says that it is ready.

**Slow listeners.** PostgreSQL keeps up to 8 GB for its slowest listener, and then fails every sender. Here each session queues only its own channels, and only the slow one suffers.
The first version gave each listener an inbox, with its own wake-up in the connection's loop. That was a second path beside the queue of unsolicited messages, so notifications now wait in that queue.

**The fast routes.** `NOTIFY` and `pg_notify` need a live transaction, so a template or a speculation declines them. `LISTEN` needs none, and so may precede the checkpoint from which a transaction is retried:
the checkpoint therefore saves it. A listener's pipeline is not read ahead across a Sync, because its notifications must precede each ReadyForQuery.
A transaction that uses neither statement tests one null pointer before its commit, and one after.

**Trimming.** The head remembers where the queue ended five to ten minutes ago, and each commit deletes a few pages before that. The last pages stay until someone notifies again.

# Sessions end with their history

## The problem

A coordinator keeps temporary definitions, settings, held cursors and a place in the queue of notifications. A forced recovery takes back only what is stored, and `40003` leaves it unknown what is stored.
Each cache had to remember to ask about recoveries. Sequences and OIDs did, and the features of 0.5.0 did not: testers reported twelve bugs of this one kind.

## Where to stop a session

A coordinator usually learns of a new generation in the middle of a statement, from the reply that brings its snapshot. Only the chosen option was built.

| option | verdict |
|---|---|
| Have each cache check the generation | That is the design which failed. |
| Check at the start of each statement | Too early: the statement itself may bring the news. |
| Check wherever a session begins a transaction | There are about ten such places, and the next one would be forgotten. |
| Restart the coordinator, as the other nodes do | The restart would race the statement that brought the news. |
| **Check each time that the connection's task is polled** | Chosen. A coordinator enters a generation before it reads any reply of it, and a reply needs a poll. It costs one atomic load for each poll, which was not timed. |

A blind commit runs on another thread, but each recovery leaps the catalog's epoch, so the oracle refuses one that was planned before.

## Which recoveries

Ending sessions after every recovery would be simpler. But one that is known to have lost nothing changes nothing that a session remembers, and the manual promises its clients their connections.
So a thread asks an oracle, and its sessions wait for the answer. After 10 s without one they are ended anyway.
While the cluster is fenced they are not held, so timeouts and cancels work for as long as the operator takes.

A recovery of the oracles alone was recorded as lossless even when `recover` said that nothing showed its last copy to have kept up. A carried commit can be lost whole there, so it counts as a loss.

## The last words

The connection may be ended while a commit is in flight, so no code that says "no trace" will do. PostgreSQL sends the warning `57P02` and closes the socket, and so does Ledgerline.
Drivers report a lost connection, which programs already take for an unknown outcome. Answers that have not begun to be sent are dropped, since those of a pipeline are written before it commits.

## Slots

A consumer's LSN cannot show that it was given nothing later. So every slot waits for `pg_replication_slot_advance`, at the price of stopping consumers that had lost nothing.

## A planted bug that lost its test

`build-on-what-was-discarded` was caught through a statement's index build that outlived a recovery. That session is ended, so only an adopter can meet the bug.
A story for the adopter passes, but two versions of it did not catch the planted bug in several minutes of seeds. The likely reason is that an adopter begins only after about 4.5 s, and the story waits 2 s before it leaves a copy behind.
That was so. The story waits 5 s, and starts its second coordinator only afterwards, so that this cannot adopt the build. It then caught the bug in 4 of 16 seeds: those in which the adopter stalls after its third commit.

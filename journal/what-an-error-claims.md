# What a retry undoes, and what an error claims

Four bugs had one shape: a procedure paid twice (G1, G2), a retry found its cursor used up (G8), and a slot moved under an error (I3).
Something had happened that the retry did not undo, or that the error denied.

## Which statements may be retried

| option | outcome |
|---|---|
| Clear the flag at each statement of a routine | Rejected. The outer `CALL` would look clean too, and be retried past its commit. |
| A stack of flags | It works, but a dropped future must pop its frame. |
| **Count effects, and give each statement a mark** | Chosen. It nests with no bookkeeping. The mark also lists session locks, which replaced a second list. |

## What the error says once part has committed

| option | outcome |
|---|---|
| Begin the procedure's next transaction lazily | It helps only a `COMMIT` that comes last. |
| Turn every error into `40003` | Rejected. Programs rely on PostgreSQL's `23505` or `57014` from a procedure, and nobody retries on those unasked. |
| **Turn only the codes on which the manual says to run it again** | Chosen, at the two places where an error is written to the socket. Other operational errors lose their hint. |

The first plan took a *request* to be all up to a Sync, so that `BEGIN; ..; COMMIT; BEGIN; ..; COMMIT` would get `40003` for its second transaction.
But the manual tells payrolls to send just that, with a result for each. A certain abort would have become an unknown outcome. So the unit is the client's
block: a commit counts until the client has had a tag for it.

## When a slot moves

| option | outcome |
|---|---|
| As its statement succeeds | The `COMMIT` can still get `40001`, and the changes are lost. |
| Only at a commit | A script that polls with psycopg and never commits would get the same changes for ever. On PostgreSQL it works. |
| **At any end of the transaction that is no error** | Chosen. |
| In the transaction's own commit | Not built. It would give exactly-once even across a crash, but all holds share one row, which every feed writes each second. |

## The search

`testing/sim/tests/waits/disturbed_calls` draws a routine, runs it undisturbed, and then with a conflict, a cancel, a termination, lost oracles or lost locks
at each step and at moments in between. The undisturbed run is its model, so it needs no interpreter of its own.
Its first long run found [one more bug](bugs/gx-handler-swallows-an-outage.md). After that fix, 2,397 seeds passed, with 12 disturbed calls each.

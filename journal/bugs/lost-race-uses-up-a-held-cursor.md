# A routine that got `40001` had used up a held cursor's row

Status: mended for the request that fails

**Found by** a tester of the core. It came with the fix that let routines use their client's cursors.

**How it showed.** A function fetched a due from a cursor `WITH HOLD`, paid it, and lost a race. Run again, it paid the next due, so the balance ended at 1,110 in place of 1,111.

**Cause.** Only a statement's retry put such rows back. For a transaction, the fetch merely forbade an unseen retry.

**Fix.** Routines' uses of held cursors are logged until the client is answered, or the transaction ends or sets a savepoint, and `40001` takes them back. The log is of weak references, since a client closes a cursor by dropping it.
At first it went back past answers too. A tester of locks then kept a row that a function had returned, retried only its payment, and was given that row again.
Going back past a savepoint would pay twice after `ROLLBACK TO`. Closing the cursor instead would have been loud, but a right answer exists.

**Cost.** Those rows count towards the session's memory for routines until then.

**What remains.** A row that the client fetched itself stays fetched, as in PostgreSQL. So do rows from earlier requests, or from before a savepoint.

**Test.** `./dev known-bugs lost_races`.

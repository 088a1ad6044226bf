# EX. Some old definitions that open transactions keep are not counted

Status: open

**How it showed.** One session kept changing ten tables of 1,500 columns. After each round, another new session opened a cursor and left it open.
75 such sessions made a coordinator with 256 MiB grow by as much again, and none was refused. No answer was wrong.

**Found by.** The developer who mended [the same for one session](ex-open-transaction-kept-old-catalogs.md).

**Cause.** A session is not charged for the catalog of its oldest cursor, nor for the single tables and views that its deferred checks and its writes name. Those cost nothing while they are current, and become its own only when somebody else replaces them.
Only the [watch on the whole process](../../docs/reference/limits.md) sees them, and the `53200` that it gives may fall on anybody.

**What was tried.** All that one session could pile up by its cursors and its reads is now counted, or no longer kept. The rest was not attempted: it would take charging a session, while it is idle, for what others change.

**Test.** `./dev known-bugs the_catalogs_of`.

**For users.** Do not leave many transactions open across many migrations of wide tables. `idle_in_transaction_session_timeout` ends them.

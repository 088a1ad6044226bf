# A routine that got `40001` kept its session's lock

Status: mended for the statement that fails

**Found by** a tester of the core. 0.4.0 has it.

**How it showed.** A routine locked, worked and unlocked. It lost a race half way, and was run again as the manual says. The lock had then been taken twice and released once, so every other worker waited until that connection closed.

**Cause.** Only the plan that met the conflict gave its locks back, and not the routine's earlier statements.

**Fix.** A client's statement, or a fetch from its cursor, compares the session's locks with those that it began with, and gives back the gain. Counting by the record of effects was weighed, but that record forgets all locks at any unlock.

**Cost.** Each statement copies the list of its session's advisory locks, which is usually empty.

**What remains.** A lock that an earlier statement took stays held, even in the same query string. Its client has been told of it, and may be relying on it. So does one whose statement succeeded, if its own commit then fails. A lock that was released stays released, since another session may have had it.
These are as in PostgreSQL after any error, but PostgreSQL's default level gives no `40001`. At REPEATABLE READ it keeps the lock just as we do, so the manual states this, and it is no known issue.

**Test.** `./dev known-bugs lost_races`.

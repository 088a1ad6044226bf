# An aggregate's caller needs EXECUTE on its transition function

Status: open

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A role that may call an aggregate gets `42501` for its transition function. PostgreSQL asks that right of the aggregate's owner. 0.4.0 has this too.

**Cause.** The transition function is called like any other, as the caller.

**What was tried.** No fix.

**Test.** `./dev known-bugs an_aggregates_caller`.

**For users.** Grant `EXECUTE` on the aggregate's functions too.

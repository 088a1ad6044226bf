# An aggregate's caller needs EXECUTE on its transition function

Status: mended

**Found by.** A tester of the SQL fixes, who had not written them.

**How it showed.** A role that may call an aggregate gets `42501` for its transition function. PostgreSQL asks that right of the aggregate's owner. 0.4.0 has this too.

**Cause.** The transition function is called like any other, as the caller.

**Fix.** The aggregate's owner must be allowed its functions. They still run as the caller.

**Test.** `tests/sql/postgres/routine_calls.slt`.

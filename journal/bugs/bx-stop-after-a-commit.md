# Bx. psycopg can raise 57P01 from an execute() that committed

Status: no bug

**How it showed.** A coordinator was stopped gently. psycopg had been told that its statement had committed, and within
the same call sent a `DEALLOCATE` for its cache of prepared statements. That met the stop.

**Cause.** The error is true of the `DEALLOCATE`, and the driver reports it for the call. PostgreSQL does the same when
it shuts down, and the server cannot know where a call ends.

**Fix.** [errors.md](../../docs/reference/errors.md) says so, and what to do about it.

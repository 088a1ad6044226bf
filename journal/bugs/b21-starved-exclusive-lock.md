# B21. Overlapping sharers starved an exclusive advisory lock, and ALTER SEQUENCE

Status: mended

**How it showed.** Three sessions each held a shared advisory lock for 0.9 s at a time, and an exclusive one waited for
ever.

**Cause.** A sharer let a waiter go first for only 100 ms, since the deadlock detector knew nothing of that wait.

**Fix.** Whoever shares an advisory lock or a definition keeps its place in the queue, and `pg_try_advisory_lock_shared`
does not overtake. The wait is reported to the detectors. If it is part of a cycle, the sharer goes ahead and nobody
fails, as in PostgreSQL.

At first this left out the weakest lock on a definition, so overlapping holders of `LOCK ... IN ACCESS SHARE MODE`, which
`pg_dump` takes, still starved a `DROP`, an `ALTER TABLE` or a `LOCK`. They now keep their place too.

**Test.** `queues`, in `crates/sim/tests/waits`.

**Cost.** Sharers now wait for as long as an exclusive waiter does. Reports to the detectors, and their verdicts, have
one more field.

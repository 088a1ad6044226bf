# Statistics that cost a transfer next to nothing

## The problem

In a trial by a new operator, an update waited 44 s behind a transaction that could be neither found nor ended, while `status` said "healthy".
Nothing counted statements. The budget was 3% of the main job, which is meant to cost a coordinator about 20 µs a transfer: 600 ns for five statements.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| Where do counts live? | Plain fields, on each thread. A reader sends each thread a question, which it answers between two tasks | Shared atomics: every thread would write the same five statements' cache lines. A mutex for each thread: two atomic operations a call, for a reader that comes once in seconds. Publishing on a timer: stale, and idle nodes would wake |
| How does a call find its row? | A fingerprint made once, when the text is parsed, and one lookup by three integers | `pg_query`'s own fingerprint, which parses the text again |
| When is the clock read? | Once as a batch arrives, once as each ordinary statement ends, and once as the transaction does | Twice a statement. A blind statement is only noted down, so its time says nothing |
| What of unseen retries? | Calls wait in the session until they cannot be taken back, and a second run finds its first | Counting at once made every lost bet two calls, and gave a blocked statement's time to the next `BEGIN` |
| A table's counts? | Derived when read, from each statement's calls and rows and its plan's footprint | Counting in the executor, which a faster path would bypass. Counting at the shards, whose counts would restart at each move |
| Hot keys? | The sweeper, which visits every transaction 20 times a second anyway, samples up to 512 locks | A sketch on each write, which costs the shard a hash for each key and weighs a 2 ms lock like a 2 s one |
| Which session has a transaction? | Sessions remember their latest, and the reader joins that to the shards' lists | A pid in every write: four more bytes on the hot path |
| Pids? | 15 bits of the coordinator's id and 16 of a counter | The 31 random bits that there were: among 20,000 sessions two are equal with a chance of 9%, and `pg_terminate_backend` would end both |

None of the rejected designs was built, so none has a measurement.

## What it costs a transfer

One profile of all the servers of a local cluster, at 8,000 idempotent transfers a second on a busy machine, without LTO and with no console open, had 9,017 samples:

| | samples | share |
|---|---|---|
| counting statements and transactions | 30 | 0.3% |
| sampling hot keys | 13 | 0.1% |
| the monitor's threads, whose work does not grow with the load | 34 | 0.4% |
| reading the clock, for any purpose | 47 | 0.5% |

That misses what is inlined into callers, and any harm to the caches. No build without the counts was timed against it.

## What it costs elsewhere

- A table's counts miss the rows that `WITH`, triggers and cascades write.
- A cancel key now has 32 secret bits, as PostgreSQL 15's has. It had 63, though the client's own `pg_backend_pid` showed 31.
- A blind commit belonged to no session until it gave up, so for its first seconds its wait had no pid. Since 0.5.0, one that is run in order writes its id into the cancel flag that it already shares with its session, which costs a commit that does not wait nothing.
- A row that is only read is never called hot.

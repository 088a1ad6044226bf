# A statement's reads were older than a lock that its function had taken

Status: mended

**Found by** a tester of cursors and functions. 0.4.0 has it too.

**How it showed.** At the default level, one statement called `lock_account(7)`, summed that account's entries, and withdrew. It missed the withdrawal that it had waited for, and left -100. With `FOR UPDATE` in place of the call it was right.

**Cause.** Only a lock in the statement's own text raised a fence for its reads.

**Fix.** The session counts its explicit locks. If a call adds to that count, its caller's later reads are behind a new fence.
The first fix expected that only of volatile functions. Another tester took the lock beneath a stable one, so now any call counts.

| rejected | why |
|---|---|
| Check the caller's earlier reads too, as for its own locks | In `SELECT process(id) FROM jobs` they are the search for what to lock, and any new job would give `40001` |
| Count a function's writes, or a trigger's locks | They are the statement's own writes, which count from the next statement. Otherwise no statement that logs could store the sum of a busy table |

**Test.** `default_level::a_lock_that_a_function_takes_counts_for_its_callers_later_reads`, and the story after it.

**Cost.** A read that follows such a call takes a timestamp and a check.

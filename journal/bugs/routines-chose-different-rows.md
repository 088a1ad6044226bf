# Two calls of a routine chose different rows

Status: mended

**Found by** a tester of untraced issues (untraced-6, K17).

**How it showed.** One `STABLE` call had three values in one statement. Its body had `SELECT .. INTO` with no `ORDER BY`.

**Cause.** The first row came from whichever shard answered first. [Ties](../ties.md) were broken only in a routine's stated orders.

**Fix.** A routine's query that only reads is given an order if it has a `LIMIT`, or if only its first row is taken. One that locks, writes or makes a volatile call is not, since a sort could make it touch more rows. Nor is [a recursion or a product](routines-sorted-endless-joins.md), for which this bug is open again.

**Cost.** Such a query waits for every shard that it reads. Reads by key showed no change.

**Test.** `tests/sql/postgres/inlined_arguments.slt`.

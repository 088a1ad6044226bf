# A `LIMIT` did not stop a SQL function that called nothing volatile

Status: partly mended

**Found by** the developer who [mended this for volatile calls](jx-limit-does-not-stop-a-sql-function.md).

**How it showed.** `SELECT due() LIMIT 1` locked every job of a queue, and failed on a row that nobody had asked for.

**Cause.** Such a query was read whole, since a cursor cannot be retried at READ COMMITTED.

**Fix.** A `LIMIT`, an `EXISTS` and a `SELECT INTO` hand their bound down to the function, whose query stops there and keeps its retries. Where a filter or a join hides the bound, the query is read as a cursor.

**What remains.** At READ COMMITTED a cursor without `SKIP LOCKED` locks all its rows as it opens, and at any level one without effects reads ahead in growing batches. Both still hold behind a filter.
In a client's cursor with no bound the query is still read whole, since a `ROLLBACK TO` could undo the view that it reads through.

**Test.** `tests/sql/postgres/lazy_sets.slt`, and the cases `a_limit_*` in `tests/known-bugs/cases/routines.py`. The last of those is expected to fail.

**Cost.** Behind a filter or a sort under a `LIMIT`, a locking function takes a round trip for each row. Not timed.

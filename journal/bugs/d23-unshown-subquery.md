# D23. A subquery whose column was not shown took no lock

Status: mended

**How it showed.** `SELECT 1 FROM (SELECT (SELECT pg_advisory_lock(7))) t` locked nothing.

**Cause.** A subquery that is not correlated may be moved, since it runs once. The planner took that to mean that it may be
dropped.

**Fix.** `Planner::must_run` says what may not be dropped.

**Test.** `tests/sql/postgres/order_of_effects.slt`.

# BX. A locking cursor at READ COMMITTED calls volatile functions twice

Status: mended

**How it showed.** Scripts were run against PostgreSQL 15 and a local cluster, with no rival and no fault. At READ COMMITTED:

- `DECLARE c CURSOR FOR SELECT id FROM t WHERE pg_try_advisory_lock(id) FOR UPDATE` took each session lock twice. One `pg_advisory_unlock` left it held, so no other worker could have that job.
- With `WHERE nextval('s') <= 2`, or `WHERE pg_advisory_unlock(id)`, the cursor gave no rows. PostgreSQL gives two, and all four.

A portal that is fetched in parts is opened by the same code. No release had this fault.

**Cause.** Such a cursor locks its rows in a first pass when it is opened, and computes them again as they are fetched (`engine/src/execute/read_committed.rs`).
The first pass left out the select list, but not filters, sort keys, subqueries or WITH queries.

**What was weighed.** The first pass could give back its session locks and settings, as a retried statement does. That cannot undo a draw or a released lock, and the second pass could still choose rows that the first had not locked.

**Fix.** A cursor whose first pass would call anything volatile is read whole when it is opened, as one with a LIMIT is. Its rows must then fit in memory.

**Tests.** `one_snapshot::but_it_calls_no_volatile_function_twice` and `one_snapshot::nor_takes_a_sessions_lock_twice`, in `sim`.

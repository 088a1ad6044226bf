# A `COMMIT` in a loop over a write stored all of its rows

Status: mended

**Found by** a tester of the core. 0.4.0 has it.

**How it showed.** `FOR r IN UPDATE dues SET paid = true RETURNING id LOOP` paid a due and committed. The third payment failed, and five dues were marked paid. PostgreSQL refuses the first `COMMIT` with `55000`.

**Cause.** A loop reads its whole query first, and nothing recorded that it was open.

**Fix.** `COMMIT` and `ROLLBACK` get `55000` within a loop over a write: static, dynamic, in `WITH` or by a bound cursor, and in a procedure that the loop calls.
PostgreSQL also refuses them in a loop over `SHOW` or a plain `EXPLAIN`. Those do no harm, so they still run.

**Test.** `tests/sql/postgres/commits_in_loops.slt`.

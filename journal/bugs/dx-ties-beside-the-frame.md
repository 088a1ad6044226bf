# Dx. `twin` failed on `first_value` with `EXCLUDE TIES`, where PostgreSQL's answer is the wrong one

Status: no bug

**How it showed.** `twin --seed 316832163779` differed on a query that comes down to this:

```sql
SELECT array_agg(n) OVER w, first_value(n) OVER w FROM (VALUES (1), (1), (2), (3)) v (n)
WINDOW w AS (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING EXCLUDE TIES);
```

For the first row both databases say that the frame holds `{2,3}`. Ledgerline says that its first value is 2, and PostgreSQL 15.20 that it is null.

**Cause.** Where a frame meets the current row's peers, PostgreSQL's `WinGetFuncArgInFrame` puts the current row in their place, without asking
whether that row is in the frame. It then finds that it is not, and gives a null. `last_value` and `nth_value` do likewise. Its manual, the
standard and its own aggregates all agree with Ledgerline, so the test was wrong to take that answer for the right one.

**Fix.** Ledgerline is unchanged, and is asked the same queries from the same seeds. In a frame that leaves out the current row, `EXCLUDE TIES` means
`EXCLUDE GROUP`, so `twin` asks PostgreSQL for that, which it gets right. The answers are compared as before.

**Test.** `tests/sql/ledgerline/frames.slt` has our answers, and the end of `tests/sql/postgres/windows.slt` has PostgreSQL's word for what the frames hold.

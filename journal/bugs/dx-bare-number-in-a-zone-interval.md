# Dx. `SET TIME ZONE INTERVAL '-120'` counted hours

Status: mended

**How it showed.** The zone was 120 hours west, where PostgreSQL's is 120 seconds, and `INTERVAL '7 hours'` was refused.

**Cause.** The interval was read as an offset such as `-08:00`.

**Fix.** It is read as any other interval.

**Test.** `tests/sql/postgres/bare_intervals.slt`.

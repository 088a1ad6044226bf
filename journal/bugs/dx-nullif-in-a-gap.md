# Dx. `nullif` moved a local time that the clocks skip

Status: mended

**How it showed.** In New York, `nullif(timestamp '2020-03-08 02:30', now())` gave 03:30.

**Cause.** The first argument was converted to be compared, and converted back to be returned.

**Fix.** It is returned as it was given, unless it is volatile and so cannot be read twice.

**Test.** `tests/sql/postgres/idle_casts.slt`.

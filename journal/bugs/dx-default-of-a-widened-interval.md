# Dx. The default of an `interval hour` grew minutes when its type was widened

Status: mended

**How it showed.** With `DEFAULT '1:30'`, the column got `01:00:00`, and after `ALTER ... TYPE interval` it got `01:30:00`. PostgreSQL goes on with `01:00:00`.

**Found by.** Comparison with PostgreSQL 15.

**Cause.** The literal was kept whole, and cut only as it was stored.

**Fix.** It is cut as it is read. A default that was defined by an earlier version stays whole until it is set again.

**Test.** `tests/sql/postgres/rare_results.slt`.

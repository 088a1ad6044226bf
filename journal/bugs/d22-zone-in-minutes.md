# D22. `SET TIME ZONE INTERVAL '90' MINUTE` meant 90 hours

Status: mended

**How it showed.** Every time was shown and read 90 hours east.

**Cause.** The parser dropped the interval's fields.

**Fix.** It reads the interval with them.

**Test.** `tests/sql/postgres/readings.slt`.

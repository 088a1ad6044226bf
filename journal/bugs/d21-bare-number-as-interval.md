# D21. `'30'` selected into an `interval day` stored zero

Status: mended

**How it showed.** It was read as seconds, and then cut to days. `json_to_record` did the same.

**Cause.** The literal was read without the column's modifier.

**Fix.** Both read it with the modifier.

**Test.** `tests/sql/postgres/readings.slt`.

# Dx. `RANGE 'infinity' PRECEDING` gave an infinite key the wrong frame

Status: mended

**How it showed.** The frame of a row whose float was infinite was empty, or took in the rows that were NaN.

**Cause.** The edge is the key less the offset, which for two infinities is NaN.

**Fix.** As in PostgreSQL, every number is within such an edge.

**Test.** The end of `tests/sql/postgres/windows.slt`.

# Dx. `nullif` moved a local time that the clocks skip

Status: mended

**How it showed.** In New York, `nullif(timestamp '2020-03-08 02:30', now())` gave 03:30.

**Cause.** The first argument was converted to be compared, and converted back to be returned.

**Fix.** The operation takes the zone as a third operand, compares in that, and returns the first as it was given. So that is read once, and may be volatile or a set.

**Test.** `tests/sql/postgres/idle_casts.slt`.

**Cost.** A stored `nullif` may have three operands, which is new in format 3.

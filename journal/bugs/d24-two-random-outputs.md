# D24. ORDER BY the second of two `random()` outputs was unsorted

Status: mended

**How it showed.** The rows were sorted by the first, and the second was drawn afterwards. GROUP BY made one key of two in the
same way.

**Cause.** Outputs that were written alike counted as one.

**Fix.** Those with effects are told apart by position.

**Test.** `tests/sql/postgres/order_of_effects.slt`.

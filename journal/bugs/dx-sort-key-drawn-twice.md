# Dx. An aggregate or a window drew a volatile sort key twice

Status: mended

**How it showed.** `percentile_cont(0.5) WITHIN GROUP (ORDER BY random())` gave any number, and not one near 0.5. `array_agg(random() ORDER BY random())` was unsorted.
A `RANGE` frame over such a key had any rows, or none.

**Cause.** The rows were sorted by one copy of the expression. Another gave the values, or the edges of the frame.

**Fix.** A key that repeats an argument is that argument. A window's volatile keys are worked out once, into columns, for all that reads them.

**Test.** `tests/sql/postgres/drawn_once.slt`.

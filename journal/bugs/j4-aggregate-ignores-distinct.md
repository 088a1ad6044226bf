# J4. A user's aggregate ignored `DISTINCT`

Status: mended

**How it showed.** `total(DISTINCT amount)` of 5, 5 and 7 was 17.

**Found by.** A tester of 0.4.0, who had not written the code.

**Cause.** Such an aggregate is folded over `array_agg` of its inputs, and that call never had `DISTINCT`.

**Fix.** It has. Inputs are told apart as values of their parameters' types, and an `ORDER BY` may name any of several inputs.

**Cost.** None.

**Test.** `tests/sql/postgres/bound_definitions.slt`.

# D2. `'1 month'` was taken for `'30 days'`, and 1.0 for 1.00

Status: mended

**How it showed.** An ALTER was thrown away, a partial index missed rows, two windows were one, and ON CONFLICT chose the wrong
index.

**Cause.** `Expr` derived its equality from `Value`, whose equality is SQL's. Each caller had to remember to ask for more, and
most did not. Records were also the same whatever their fields were called.

**Fix.** Two `Expr`s are equal only if their constants are identical, and the special comparisons are gone. MERGE and `FOR UPDATE`
also look for identical values, not equal ones, when they ask whether a row has changed under them.

**Test.** `tests/sql/postgres/identical_constants.slt`.

# DX. A domain was not checked unless a row reached the value

Status: mended

**How it showed.** `UPDATE t SET amount = $1 WHERE id = 7`, with a bad amount and no such row, gave `UPDATE 0`. PostgreSQL gives `23514`.

**Cause.** PostgreSQL runs a domain's constraints in its input function, and here they ran only as a row was made.
The first guess was that it folds constants. It does not: `SET amount = -1` gives `UPDATE 0` there too.
Only a parameter, or an element or field of a quoted value, is checked beforehand.

**Fix.** The binder lists those inputs (`binder/src/input_checks.rs`), and they are evaluated before the statement runs.
The test found two more of the kind. `PREPARE p(amount)` dropped the domain, and a parameter that was declared as a domain was cut to its length.

**Test.** `tests/sql/postgres/domain_inputs.slt`.

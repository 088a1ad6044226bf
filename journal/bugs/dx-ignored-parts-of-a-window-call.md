# Dx. A window function ignored the names of its arguments, and an `ORDER BY` among them

Status: mended

**How it showed.** `first_value(a ORDER BY a DESC) OVER ()` gave a row, as if there were no order. PostgreSQL refuses both forms.

**Cause.** Only aggregates looked at those parts of a call.

**Fix.** They are refused (`0A000`).

**Test.** `tests/sql/ledgerline/refusals.slt`.

# Dx. A table with `tableoid` in a check or a generated column did not restore

Status: mended

**How it showed.** The dump had the table's old number in its place. The restored rows failed the check, or were given other values.

**Cause.** `tableoid` is bound to a constant.

**Fix.** It is refused in a stored expression (`0A000`).

**Test.** `tests/sql/ledgerline/refusals.slt`.

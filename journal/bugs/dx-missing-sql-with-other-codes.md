# Dx. Two kinds of missing SQL got `42809`, and not `0A000`

Status: mended

**How it showed.** `rank(1) WITHIN GROUP (ORDER BY a)`, and `ALTER VIEW ... SET DEFAULT`, were reported as the client's mistakes.

**Cause.** Neither was recognised.

**Fix.** Each is refused by name.

**Test.** `tests/sql/ledgerline/refusals.slt`.

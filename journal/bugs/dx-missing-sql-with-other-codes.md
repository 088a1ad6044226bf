# Dx. Some missing SQL got other codes than `0A000`

Status: mended

**How it showed.** `rank(1) WITHIN GROUP (ORDER BY a)`, and `ALTER VIEW ... SET DEFAULT`, were reported as the client's mistakes (`42809`).
So were arithmetic on `inet`, `~<~` and some functions for large objects and XML (`42883`), a few settings (`42704`),
and a foreign key from a `timestamp` to a `date` or from a `double precision` to a `real` (`42804`).

**Cause.** None was recognised.

**Fix.** Each is refused by name.

**Test.** `tests/sql/ledgerline/refusals.slt`.

# A ctid outlasted an update

Status: open

**Found by** a tester of the known issues (untraced-9). The manual had admitted it as a difference.

**How it showed.** An update that was guarded by a `ctid` from an earlier read overwrote a credit that had been made in between.

**Cause.** A `ctid` was made from the row's key alone.

**Fix.** From cluster version 9, its second number is a 64-bit hash of the row's values. Shards of 0.5.0 lack the function that computes it, so the fix waits for `finalize`.

**What is open.** A row whose values have been changed and changed back has its old `ctid`. No change is lost by that, but PostgreSQL's guard would match nothing. Mending it takes the row's commit timestamp, which scans do not give to expressions, and a number for a transaction's own writes. That was not tried.

**Cost.** A query that names `ctid` reads and hashes the whole row. That was not measured.

**Test.** `tests/known-bugs/cases/row_versions.py`, whose last case is expected to fail.

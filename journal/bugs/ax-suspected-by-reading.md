# AX. Two faults that reading suggests, and no run has shown

Status: open

**A number that repeats after `40003`.** A blind transaction's draws are checked against the catalog's epoch by its commit. If the outcome is unknown, its `RETURNING` rows are shown without that check,
so a concurrent `ALTER SEQUENCE` might give the same number again.

Each needs a story first.

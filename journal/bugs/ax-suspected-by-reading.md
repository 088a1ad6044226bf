# AX. Two faults that reading suggests, and no run has shown

Status: open

**A torn commit after four lost disks.** Two of a shard's disks and two of the oracles' are wiped, both third copies are behind, and a power cut takes the data nodes' note of the oracles' position.
Both groups may then elect a leader from the old copy, unnoticed. [With a split](fx-parent-that-missed-its-split-leads.md), `recover` sees the overlap. Without one there may be no sign, and another shard may have finished a commit that this one lacks.

**A number that repeats after `40003`.** A blind transaction's draws are checked against the catalog's epoch by its commit. If the outcome is unknown, its `RETURNING` rows are shown without that check,
so a concurrent `ALTER SEQUENCE` might give the same number again.

Each needs a story first.

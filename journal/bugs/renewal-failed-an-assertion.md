# No index of 0.4.0 was renewed

Status: mended

**How it showed.** After an upgrade, a write to a table with an old index on a function got `55000`. The log had `its reads are tracked`. No release had it.

**Found by.** The cases of upgrades, when the branches were first tested together.

**Cause.** `cadc7012` asserted that a transaction above READ COMMITTED tracks its reads. One that the server begins for itself does not. Renewed indexes were first
blamed on the catalog's invariants, on inlining and on version 9, all wrongly.

**Fix.** A peek's reader is lent whenever the transaction tracks no reads, since then no other reader is safer.

**Test.** Nine cases of `upgraded_indexes` and `upgraded_bodies` failed without it.

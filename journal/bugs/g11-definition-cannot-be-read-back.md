# G11. A definition that could not be read back shut everybody out

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** After a plain role had made a chain of domains, or of default arguments, every login, statement and backup got `XX000`, even after a restart.

**Cause.** A stored expression takes in checks and defaults, and only its decoder had a limit on depth. A login loaded all of the database `ledgerline`.

**Fix.** A definition is decoded before it is stored, and one that is too deep gets `54001`. So does a plan that would send such an expression to a shard.
A login loads only roles, databases and settings. Definitions that 0.4.0 stored too deep are read, so a cluster that was hit opens, and they can be dropped. See [the decision](../judged-plans.md).

**Test.** The first three cases of `tests/known-bugs/cases/privileges.py`, and the tests in `crates/sql/catalog_store/src/stored.rs`. A folder that the real 0.4.0 had shut by both chains was opened once, and they were dropped.

**Cost.** Each definition is decoded once more as it is stored. Each thread keeps one more catalog of roles and databases. No format changes.

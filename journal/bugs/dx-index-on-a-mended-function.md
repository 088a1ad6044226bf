# Dx. After an upgrade, an index on a function that had been mended no longer matched its table

Status: mended

**How it showed.** `47e81b5a` built a unique index `WHERE v SIMILAR TO '[0-9:]+%'`. After an upgrade, a query through it missed a row, it took a duplicate, and `check_index` gave `XX002`.

**Found by.** A tester of the operator's tools, who had not written the code.

**Cause.** [A fix](dx-similar-list-ending-in-a-colon.md) changed what an immutable function answers, and entries that are stored are not computed again. Any fix to a function or an operator can do that.

**Fix.** [upgrade.md](../../docs/operating/upgrade-early.md#from-a-build-before-010) has a step, before the application starts, that checks every partial or expression index and builds again those that fail.
Nodes do not do so by themselves, as PostgreSQL does not when a collation changes.

**Test.** None in the tree, since it takes two versions. The step's command was run on a cluster that `47e81b5a` had filled: it built the two stale indexes again, left a sound one,
and a second run found nothing. The missed row was then found, and the duplicate refused.

**Cost.** An upgrade takes a scan of each such index and its table.

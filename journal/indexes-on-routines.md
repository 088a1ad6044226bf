# An index on a routine is rebuilt by comparing catalogs

## The problem

An index on a user's function went stale [for a changed type](bugs/gx-index-misses-a-change-of-type.md), and then in [five more ways](bugs/gx-index-misses-a-change-of-meaning.md).
The code asked which routines and types a command had touched, so each other way to change what a name means was a new bug. Reading found three more: a function in a domain's check,
two open transactions that each see half of the change, and a role that is changed from another database.

None of the rejected options was built, so none has numbers.

## Which changes rebuild

| option | verdict |
|---|---|
| a case for each kind of command | That was the mechanism, and it was past its third bug. |
| rebuild at every definition | Each `CREATE TABLE` would cost a pass over every such table. |
| note what the function looks up as it runs | A later row may take another branch, and each write would have to change the catalog. |
| freeze a copy of what the index calls | Uniqueness would go by a function that no longer exists. |
| store a hash of it, and check that at each use | Any release that changed the hash would stop every such index. |
| **work out all that the routines could find, as a value, and compare it before and after** | Chosen. No command takes part. The same comparison at the commit catches a rival, and needs no new lock. |

## A body that is broken between two steps

Two schemas are swapped by two renames, and after the first the function fails. To refuse that step would refuse what PostgreSQL accepts. To put the rebuild off until the commit helps only inside a block.
So the rebuild passes over the rows that fail, and the index is kept up but not read. A row has an entry just if its key can be worked out, so uniqueness still holds.
0.4.0 already has that state, for an index that is newer than a snapshot, and treats a stored one rightly. So this needs no new cluster version.

## Rights

A search path passes over a schema that its user may not use, so a grant can change a result.

| option | verdict |
|---|---|
| ignore rights on the path | The function would then call what its owner may not, or fail where PostgreSQL's works. |
| rebuild at every change of rights | A role could put off a revocation for ever with a function that loops, and no transaction can rebuild another database's index. |
| **rebuild at a grant, and otherwise refuse writes until `REINDEX`** | Chosen. The index records the schemas that mattered. It is rare: the schema must be on the path, and hold something that the body names. |

An index that was built below cluster version 7 has no such record until it is next built. A revocation rebuilds it, and a change from another database goes unnoticed.

## A query's own call

It runs with the session's path and zone, and the index's does not: see [the bug](bugs/gx-index-differs-from-the-querys-call.md).

## Across an upgrade

A fix that changes what a function returns changes its index's keys, [even while both releases serve](bugs/gx-upgrade-corrupts-an-index.md).

| option | verdict |
|---|---|
| hold those fixes back until the upgrade is finalized | The keys would change at that moment instead. |
| rebuild each index as part of finalizing | It could fail on duplicates, and misses a backup that is restored later. |
| refuse writes to such tables until `REINDEX` | No `REINDEX` helps while both releases serve, so that is an outage for the whole upgrade. |
| **an index keeps the rules under which it was built** | Chosen. Its routines also see cluster version 6, so whatever waits for version 7 is covered unasked. |

The other differences were listed from the changes since 0.4.0, by reading. Any later fix to a function's result must ask `Rules` too.

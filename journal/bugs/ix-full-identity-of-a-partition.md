# A partition's `REPLICA IDENTITY FULL` was ignored under its root's name

Status: mended

**Found by** a tester of connectors. 0.4.0 has it too.

**How it showed.** With `publish_via_partition_root`, an update had no old row and a delete only its key. Debezium showed a deleted balance of 70 as 0.

**Cause.** The identity was taken from the root alone. PostgreSQL describes the table by the root, but takes the old row from the partition.

**Fix.** The old row is whole if either is `FULL` (`changefeed/src/relation.rs`).

**Cost.** None.

**What that fix missed,** as a tester of connectors found. An update with no change log, as when its table is published beside its writer, still had no old row.
And "has no old row" had stood for "keeps its key", so a swap of other unique values now ended a feed that lacks deletes. Both now ask the question that they mean (`changefeed/src/relation.rs`).

**Test.** `a_partition_with_full_identity_…` in `tests/known-bugs/cases/feed_publications.py`.

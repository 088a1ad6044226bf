# I4. Writes to a partition were not sent if their transaction then detached it

Status: mended

**Found by** a tester of everyday use.

**How it showed.** A year was closed in one transaction: rows were carried forward, and the old partition was detached, dropped or truncated. The feed had the inserts without the deletes.

**Cause.** A commit was decoded under the catalog that it left.

**Fix.** Definitions are records in the [change log](../change-log.md), so each change is decoded under those of its time. For a commit with no log, the relations of the catalog before it are kept too (`changefeed/src/redefinition.rs`). That cannot tell a write after the `DETACH` from one before, and sends both.

**Cost.** In a database that has a publication, each definition is written twice.

**Test.** `tests/sql/postgres/change_feeds.slt`; `a_feed_has_the_writes_to_a_partition…` in `tests/known-bugs/cases/feeds.py`.

# I2. Outbox rows never arrived

Status: mended

**Found by** a tester of drivers, and one who read the design.

**How it showed.** A row that its own transaction deleted again was never sent. Nor was one that the next transaction of a pipeline deleted: 1 of 20 came.

**Cause.** Feeds were decoded from stored versions. Such a row leaves none, and a group of transactions stores one version of each row.

**Fix.** Each transaction writes a [change log](../change-log.md) of what it does to published tables, and then joins no group. Before cluster version 7, a group ends before it overwrites a row, and a row that its own transaction deletes is still not sent.

**Cost.** See that entry.

**Test.** `tests/sql/postgres/change_feeds.slt`; `feeds::each_transaction_of_a_pipeline_is_given_by_itself`, at both versions; three cases in `tests/known-bugs/cases/feeds.py`.

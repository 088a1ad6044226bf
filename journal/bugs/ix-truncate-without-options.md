# A feed's TRUNCATE lost RESTART IDENTITY

Status: mended

**Found by** reading what the manual admitted.

**How it showed.** A subscriber's sequences were not restarted, and no consumer was told of `CASCADE`.

**Cause.** A truncation was inferred from the table's new storage.

**Fix.** It is a record in the [change log](../change-log.md), with its options.

**Cost.** None.

**Test.** `tests/sql/postgres/change_feeds.slt`.

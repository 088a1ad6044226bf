# A deferred foreign key was checked before an earlier deferred trigger

Status: mended

**Found by** a tester of SQL.

**How it showed.** One statement's deferred trigger would have opened the account that the next statement's entry needed. The commit got `23503`, where PostgreSQL's succeeds.

**Cause.** Checks and firings were two lists, and all the checks came first.

**Fix.** Each statement's checks note how many firings come before them, and are made there, by the catalog of that moment. `SET CONSTRAINTS` keeps that order.
Within one statement the checks still come first, as the manual says.

**Test.** `tests/sql/postgres/deferred_order.slt`.

**Cost.** Checks that have a trigger between them no longer share a round trip. Not timed.

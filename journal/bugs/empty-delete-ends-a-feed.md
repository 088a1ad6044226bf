# A `DELETE` of no row ends a feed whose publication is being replaced

Status: open

**Found by** a tester of b8982d18, which caused it.

A `DELETE` by key that finds nothing, between `DROP` and `CREATE PUBLICATION` in one transaction, ends the feed with `42704`. PostgreSQL goes on. The fix stays, since skipped commits are worse.

**Test.** None yet.

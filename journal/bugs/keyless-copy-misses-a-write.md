# A keyless copy misses a write between two rewrites

Status: open

**Found by** a tester of change feeds.

A copy of a `FULL` table that was altered first misses an `UPDATE` between a rewrite and a second `USING` or `ADD COLUMN ... DEFAULT`, in silence. A copy of PostgreSQL probably does too.

**Test.** None yet.

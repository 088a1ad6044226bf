# D4. LIKE on an indexed `bytea` found nothing

Status: mended

**How it showed.** With a key or an index on the column, SELECT, UPDATE and DELETE found no row.

**Cause.** `like_ends` took any pattern that was not text for a null.

**Fix.** It bounds bytes as it does characters, and leaves any other value unbounded.

**Test.** `tests/sql/postgres/bytea_patterns.slt`.

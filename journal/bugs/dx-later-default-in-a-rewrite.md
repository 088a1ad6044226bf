# Dx. A default that was set after `ADD COLUMN` was stored in the old rows

Status: mended

**How it showed.** `ALTER TABLE t ADD x int, ALTER x SET DEFAULT 5, ADD PRIMARY KEY (id)` gave the old rows 5, where they must have null. Any other
action that rewrites the table did the same.

**Cause.** The rewrite filled a new column that had no value of its own from the default that it had at the end of the statement.

**Fix.** Such a column is null.

**Test.** `tests/sql/postgres/rare_definitions.slt`.

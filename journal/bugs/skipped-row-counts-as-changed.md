# A row that a trigger had skipped counted as changed

Status: mended

**Found by** a tester of SQL.

**How it showed.** A BEFORE trigger returned null for an overdraft. The same statement's fallback, which charged a fee to that row, did nothing. `MERGE` and an upsert got `21000`.

**Cause.** A statement changes each row once, and noted the row before the trigger had had its say.

**Fix.** The note is taken back at the two places where a trigger can skip an old row (`engine/src/execute/write/row.rs`). Every kind of write passes them.

**Test.** `tests/sql/postgres/skipped_rows.slt`.

# Jx. A procedure could not SET transaction_isolation after its COMMIT

Status: mended

**Found by.** An engineer, comparing each way of naming a level with PostgreSQL.

**How it showed.** It got `25001`, though `SET TRANSACTION ISOLATION LEVEL` worked there.

**Cause.** Only that spelling began the new transaction again at another level.

**Fix.** `level_set_by` knows both.

**Test.** `tests/sql/postgres/cursors_and_routines.slt`.

**Cost.** None.

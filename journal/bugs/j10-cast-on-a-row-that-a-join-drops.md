# J10. A subquery or view failed a cast on rows that its join dropped

Status: mended

**Found by** random queries beside PostgreSQL.

**How it showed.** `22P02`, where PostgreSQL answers.

**Cause.** A subquery was planned as one member of its join, and so computed its columns first.

**Fix.** [Columns that may fail are worked out where they are read](../pulled-up-columns.md).

**Test.** `tests/sql/postgres/pulled_up_columns.slt`.

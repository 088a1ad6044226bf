# An `UPDATE OF` trigger missed columns that PostgreSQL counts as updated

Status: mended

**Found by** a tester of SQL.

**How it showed.** A BEFORE trigger changed a fee, and with it a generated total, but `AFTER UPDATE OF total` did not fire. A `MERGE` fired `UPDATE OF amount` only for the rows of the clause that assigned it.
A comparison of all forms then showed that PostgreSQL counts every generated column in an upsert and in a `MERGE`, too.

**Cause.** One rule said which generated columns are worked out again, and another which fire triggers. A `MERGE` gave each row its own clause's columns.

**Fix.** `Table::is_regenerated` is the one rule. Each row goes by the columns of its whole write, as its statement triggers do.

**Test.** `tests/sql/postgres/updated_columns.slt`.

**Cost.** Such triggers fire more often, as in PostgreSQL.

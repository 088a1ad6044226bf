# A view with an INSTEAD OF trigger was written through in the replica role

Status: mended

**Found by** a tester of migrations (schema-7).

**How it showed.** With `session_replication_role = replica`, `DELETE` on a view with a soft-delete trigger removed the table's rows. PostgreSQL changes nothing.

**Cause.** Only a trigger that fired in the session's role kept a view from being written through.

**Fix.** Any such trigger does.

**Cost.** None.

**Test.** `tests/sql/postgres/writes_turned_away.slt`.

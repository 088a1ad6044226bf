# JX. A deferred `SET DEFAULT` key failed too late

Status: mended

**Found by** a tester of clients.

**How it showed.** Deleting the parent that a child's default names got `23503` at the commit. PostgreSQL gives it at once, where a savepoint or a handler can catch it.

**Cause.** The check that follows the action was put off with the key's other checks.

**Fix.** It is made at the end of its statement.

**Cost.** A transaction can no longer delete that parent and put it back before its commit. Nor can it on PostgreSQL.

**Test.** `tests/sql/postgres/set_default.slt`.
